# This release's `prune` ended a live job of 0.3.0

**Found by:** the model tester that kept a record of requests (`record/new_command_ends_a_live_job_of_0_3_0`).

**How it showed:** `prune` gave 0, and every host ended with code 2 and no save. So did `amend`, `readmit` and `rewind`.

**Cause:** The hosts can't read an entry of format 3.

**Fix:** These commands refuse a run whose lease is being renewed under another protocol.
An earlier release's `reference` has no lease (K56), so at first they watched for its heartbeat or its next entry. But a paused job looks dead, and so does a long step of 0.3.0. When it woke, it ended with code 2 and no save.

So the watch is gone. `prune`, `amend`, `readmit` and a pin are refused as long as an earlier release's generation is live in the log. A rewind is not, since it ends a generation of any release. That also keeps a killed job's run from being stuck, where its start is refused until a rewind.

**Test:** `tests/audit/test_interject.py`: `test_nothing_is_written_under_a_live_job_of_another_release` and the next two.

**Cost:** After such a job was killed, the run needs a start, or a rewind to its last step, before those commands.
