# A newcomer was refused while the leader's mount was away

**Found by:** the model tester of the clients' record, who saw it once. It has no script.

**How it showed:** A sound host ended with code 2, as if it didn't share the store.

**Cause:** The leader looked three times in quick succession for the file that the host had written, under an empty mount point.

**Fix:** After a miss it waits until it can see its own last log entry, as for any outage.

**Test:** `tests/cluster/host/test_store_client.py`: `test_a_leader_whose_mount_is_away_does_not_say_that_a_proof_is_missing`.

**Cost:** One more call to the store for each miss.
