# Three bad newcomers ended a job if one had helped with a checkpoint

**Found by:** the leading model, which ran `history/bad_newcomers_end_a_job_that_waited.py` again on crowded cores. It failed in one of my three runs.

**How it showed:** The sound hosts ended with code 1.

**Cause:** One newcomer started before the others, so the job took a step with it, and saved that to let the others join. That made it a host of the last checkpoint, whose crash counted as proof against the job.

**Fix:** Of that checkpoint's hosts, one of the oldest must have failed, or else four. Asking only for the oldest could take a generation for each host.

**Test:** `test_nor_can_they_if_some_have_helped_with_a_checkpoint` in `tests/cluster/protocol/test_blame.py`.

**Cost:** A job that is itself at fault may take more generations to end, if its hosts came at different times.

**Still open:** In lockstep, four such hosts that crash in turn at one step still end the job. `test_four_proven_newcomers_that_crash_in_turn_end_no_older_host_in_lockstep` in `tests/cluster/test_open_limits.py` is expected to fail.
