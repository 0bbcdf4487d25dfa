# A rotten old generation entry stranded a run on MinIO

**Found by:** a model that tested the stores (`store/rotten_old_generation_entry_still_strands_a_run_on_minio`).

**How it showed:** With one flipped bit on MinIO's drive, in the entry of the generation that saved last, `train` gave 75 for ever.
No release had this.

**Cause:** A new leader reads that entry to learn which hosts saved, and others for the run's times. It did without a damaged one, but
MinIO answers 503, so it asked again until it gave the store up. Before that, the search for a splice waited 30 s for the entry twice.

**Fix:** The leader does without either hint if it fails twice and the newest entry reads in between. An outage is still waited for.
The search for a splice reads again only an entry that was intact.

**Test:** `tests/cluster/host/test_old_entries.py`. The tester's script passes, and takes 45 s in all.

**Cost:** Each start still waits 30 s for such an entry if it is among the last 1,000. If the entry with the checkpoint's own step is
the unreadable one, the run's times begin again at 0.
