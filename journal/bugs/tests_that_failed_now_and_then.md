# Tests that failed now and then

**Found by:** one run of CI, which had the first three, and by the storms. Its output didn't have the tracebacks, so `.ci/run` now ends with them.

| Test | Cause | Fix | Evidence |
|---|---|---|---|
| The whole run: "Different tests were collected" | Parameters came in the order of the kernels' ranking, which is by a timing. | They come from one fixed list. | The collection is the same with the ranking reversed. |
| `test_ctrl_c_gives_up_on_a_step_that_hangs` | It allowed 5 s. The guide's wait is 4 s or ten times the last step, and a step can wait for a slow disk. | It checks the wait that is printed against the logged steps, and allows 1 s after it as before, plus the rounding. Its run is in memory. A version that allowed 5 s was judged looser by a second model. | With `fsync` stalled for 2.5 s in every 5, the old one failed 3 of 24 runs, and one with the guide's bound none of 72. |
| `test_join_on_a_copy_of_a_live_run_is_refused_alone` | **Likely** a slow disk. A joiner had to write three proofs before it was refused, and if those outlasted the lease it took over the copy. | Since hosts have key pairs, the refusal needs no write. The test also waits until every thread has stopped before it copies. | A model that tested the fix got that failure with each `fsync` taking 3 s, 2 of 2 times before and none after. My 664 runs with shorter stalls had all passed. |
| A storm's `forget` round | Read from the code: it could delete a shard that the leader had checked already, or one of an abandoned save. | It deletes only a shard that came after the agents had stopped. | 24 rounds passed. The old round wasn't seen to fail. |
| A storm's closing `verify --head` | It could draw the empty head that `status` gives before a run starts. | It draws among the others. | Seen once. |
| Two tests of `tests/audit/test_trace.py` | They expected passes on both hosts in steps 3 and 4, when a starved host may rightly get no rows. | They expect passes where the log has rows. | Seen once, at a load of about 90 on 32 cores. |
| A storm's aimed faults: "no host was struck at its moment" | A trap held its rank for only 0.5 s. If the storm was starved for longer, the rank had gone on, and had ended with its generation. | The trap holds the rank until the storm has struck. | Seen once, at a load of about 120 on 32 cores. With the storm delayed by 2 s the old trap gave the same failure, and the new one passed. |
| `test_hosts_that_have_met_need_no_keys_in_the_store_and_others_can_still_join` | Its last check read a live job's steps, and then its last step, which could be a later one. | Both come from one reading of the log. | Seen once, at a load of about 110 on 32 cores. With 3 s between the two, the old check failed and the new one passed. |
| `test_damaged_checkpoints_are_named_and_passed_over_until_none_is_left` | It expected two checkpoints, and a slow job also saves by the clock. | It sets an hour between timed saves, and names the two steps. A second model asked for that, since a version that took the count from the log was looser. | Seen once, at a load of about 110 on 32 cores. With a save due every millisecond, the old test failed in the same way. |
| `test_memory_does_not_grow_with_the_ranks` | pathlib interns names, and Python now and then rebuilds its table of those, which counted as the trace's memory. | The test turns interning off, and keeps its limit. | Seen once, with 3.9 MB too much. Making paths alone allocated 3.8 MB, and under 1 kB with interning off. |
| `test_a_rank_that_hangs_is_named_with_its_stack_and_the_job_goes_on_after_it` | It wants the trap as the innermost frame, but the trap polled `Path.exists`, and the stack could be taken in there. | The trap polls `os.access`, which has no Python frame. The test is unchanged. | Seen once in CI. It then passed 20 crowded runs. |
| A storm with `--upgrade-from` 0.5.0 | Its reference was a new run, which has the mended arithmetic, so every digest differed. | The earlier release begins the reference. | Seen in the one such storm. |
| The tests that send SIGHUP | Under `nohup` their children ignored it. | The tests restore it. | Seen in every such run. |
| `test_an_overflow_ends_a_job_on_several_ranks_with_its_numbers` | **Unknown.** It failed once before release 0.3.0, and its output is gone. | None. | It passed 100 more runs on crowded cores. |

**What failed:** A first new test of Ctrl-C asked for the exact wait, and failed 1 of 36 runs. A host may hear of the last step just after the signal.

**Cost:** None.
