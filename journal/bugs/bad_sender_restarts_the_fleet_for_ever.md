# One host whose frames failed their checks restarted the fleet for ever

**Found by:** a model tester, on real processes.

**How it showed:** Every generation ended at its first step, and put an owner in doubt. It was still going after 106.

**Cause:** The leader dropped the failure policy's verdict once it had logged the dispute, and the policy blamed the owners.

**Fix:** The dispute is logged apart from the review, so the verdict stands. A wrong total counts as a failure that any host may have caused, and hosts are left out in turn. On four real hosts the job then reached step 20 in 5 generations.

I first gave the owner's test of adding a known answer. That barred a machine at its first wrong total, even for a fault that a restart clears, and so I took it out.

**Test:** `tests/cluster/protocol/fleet/test_evidence.py`: `test_a_sender_whose_frames_fail_is_left_out_or_ends_the_job`.

**Cost:** The sender is not barred, so it costs some restarts each time that its quarantine ends. With no host to spare, a second wrong total in one step ends the job with code 4.
