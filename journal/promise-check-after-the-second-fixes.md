# The promises after the second fixes of 0.5.0

A model that hadn't written the code ran 23 storms on ee1d152a, and four with feeds on 917db19a, which only adds two fixes for feeds. No failed storm was rerun.
**None lost a confirmed step or save, or ended with a wrong bit.**

**The promises.** Steps equal the reference. Only what is committed is shown, and it stays, in one history. No partial or damaged save is loaded, and damage is named. Stops and joins lose no step.
Training goes on after faults. Misfits are refused, and exit codes are as documented. A wrong machine alone is barred, and its steps are voided or unproven. Backups resume to the same bits. A feed's committed rows never change.

The storms had kills, pauses, cuts, outages, bad machines, damaged files, integer sums and stages, in directories, on ext4 and on MinIO. They included seeds 10106, 9707 and 9709 (K85), with options inferred from this journal, and 10107, 10110, 10112 and 10203. Those passed.

| Storm | Flag | Cause |
|---|---|---|
| 10108 | None, but four hosts ended with code 4. | **Open:** [idle hosts don't judge](bugs/idle_hosts_do_not_judge.md). No test shows it every time. |
| 10405 | Three retired increments stayed. | **Open:** a damaged increment without its manifest keeps all that it may be built on, even of later generations. |
| 10405 | A retired checkpoint was resumed. | It was `revived`, which the check doesn't know. |
| 10402 | A lost shard began no generation. | A full save now makes up for it. The page and the check were outdated. |
| 8102 | An amended micro-batch had no effect. | The check: integer sums ignore it, as documented. |
| 204 | `verify` named two increments. | The check: a bad machine had spoiled both. |

## The changed fault tests

| Test | Verdict |
|---|---|
| K78, the straggler | As strict again, by reading: the kill comes first, and the term is bounded. CI doesn't play it. |
| K79, backups | Nearly, by reading. `backup` must name each gap, but `verify` only one. A restored backup may lack any retired checkpoint. |
| K80, tight memory | It missed two of six planted bugs. A new test with one tight host finds both. |
| K80, `reopens_voids=False` | Right: `rewind` writes that. `test_voids.py` found two planted bugs. |
| K80, the check's three excuses | [Too loose](bugs/storms_excuse_too_much.md), as doctored records show. A stricter reading of these storms' records found nothing hidden. |
| K81 | Each found a planted bug, and still compares the bits. They no longer meet uneven claims or interim saves. |
| K82 | A planted leak fails the first. With no redial, the dialers' tests hang rather than fail. |

**Not covered:** several real machines, over a handful of hosts, loss of power, real shortage of memory, upgrades, long outages and mixed shards. Most storms predate the two fixes for feeds.
