# Checking release 0.6.0

The source is final at 36bc1d95. Unless a row says otherwise, the checks ran on 8daddeb9, which lacks only [one fix to the sweep](bugs/retired_checkpoint_outlasts_a_void_below_it.md). They shared one machine, at a load of 70 to 130 on 32 cores.

| Check | Result |
|---|---|
| CI | It passed, in 48 minutes: 11,419 tests and 42 expected failures with everything installed, and 9,575 in the fresh clone. The tests of sweeps, restores and voids passed again on 36bc1d95. |
| The scripts for 0.5.0's bugs | 222 of 226 passed. The 24 on verdicts passed again on 36bc1d95. |
| The scripts for 0.3.0's bugs | 160 of 165 passed. The others are 1.3, 2.15 and 5.17, which need upgrade steps, and 7.15 and 8.25, which are no bugs, [as in 0.5.0](checking-0.5.0.md). |
| Storms, and runs of all five releases | [The check of the promises](promise-check-of-0.6.0.md) |

The four scripts that didn't pass:

- 13.18 wants a job to go on after its only feed has raised. [That gave wrong rewards](bugs/sound_hosts_are_blamed_when_a_feeds_function_fails.md).
- 2.8 met [a rare case](bugs/restore_by_files_leaves_a_manifest_without_its_description.md) that needs `recover`. It passed six more runs.
- 9.3 and 9.4 timed out. 9.3 then passed. 9.4 timed out twice more, while PyTorch's 32 threads shared the crowded cores, and passed when kept to two.
