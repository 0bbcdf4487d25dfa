# This release's `prune` ended a live job of 0.3.0

**Found by:** the model tester that kept a record of requests (`record/new_command_ends_a_live_job_of_0_3_0`).

**How it showed:** `prune` gave 0, and every host ended with code 2 and no save. So did `amend`, `readmit` and `rewind`.

**Cause:** The hosts can't read an entry of format 3.

**Fix:** These commands refuse a run whose lease is being renewed under another protocol. An earlier release's `reference` has no lease (K56),
so they watch for its heartbeat or its next entry. One of 0.3.0 or earlier has no heartbeat, so in a step that outlasts the time-out nothing tells it from a dead one.
Neither does anything if one of any earlier release is paused past the time-out. When it wakes, it ends with code 2 and no save, so its unsaved steps are redone.

**Test:** `tests/audit/test_interject.py`: `test_nothing_is_written_under_a_live_job_of_another_release` and the next.

**Cost:** After such a job was killed, they wait one time-out.
