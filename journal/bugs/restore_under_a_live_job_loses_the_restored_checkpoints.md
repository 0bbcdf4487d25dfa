# A live job deleted checkpoints as they were restored (K1)

**Found by:** a model, testing the `history` part, with `restore_under_a_live_job_loses_the_restored_checkpoints`.

**How it showed:** All three went at the next generation, and the restored run gave code 3.

**Cause:** Each generation deleted all that the log had ever retired.

**Fix:** `cluster/swept` records how far deletions are done, and a committed folder that comes back stays. Sweeping only at a cold start wouldn't do, since a scheduler restarts jobs during a restore too.

**Test:** `tests/store/test_sweep.py`: `test_no_later_generation_deletes_again_what_is_being_restored`.

**Cost:** A listing and a small write for each sweep that deletes. A folder that is copied back takes space until it is pruned.
