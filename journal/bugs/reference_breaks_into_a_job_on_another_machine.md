# The reference broke into a job on another machine

**Found by:** the tester of the record under faults, a model (`history/reference_breaks_into_a_job_on_another_machine`).

**How it showed:** It wasn't refused, and the job lost its unsaved steps.

**Cause:** A refused call to the leader's address was taken for its death. `train` gives a loopback address, which every
other machine refuses.

**Fix:** Only the lease counts: the reference waits for a renewal, for as long as the job's own time-out.

**Test:** `tests/cluster/test_barred.py`.

**Cost:** After a job was killed, `reference` waits one time-out, 15 s by default, before it begins.
