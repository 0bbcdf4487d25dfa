# A host in doubt halted a sound job

**Found by:** the model tester of the clients' record, with `host_in_doubt_halts_a_sound_job`. Release 0.3.0 has it.

**How it showed:** A host in doubt joined a job of one sound host. The job waited for a third, and was idle most of the time.

**Cause:** One member in doubt made the job need three hosts, and no lineup left that member out.

**Fix:** If the others are `min_hosts` or more, lineups without the hosts in doubt are tried last. Those are then in quarantine, and are taken as soon as a lineup needs them to judge another, or they are readmitted. Meanwhile no failure waits for them to confirm it.

**Test:** `tests/cluster/protocol/test_wrong_hosts.py`: `test_a_host_in_doubt_does_not_hold_up_a_sound_one`.

**Cost:** The ranks save and restart when such a host joins, and at the end of each of its terms, which double.
