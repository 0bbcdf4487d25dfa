# A newcomer kept the setting of an amendment that wasn't due

**Found by:** the model tester of the clients' record, with `record/newcomer_with_an_amended_setting_stalls_the_job`.

**How it showed:** `cluster.spot_checks` was amended from a later step, and a host joined with the new value. Its ranks waited for other rounds than their peers', and the job hung until the watchdog.

**Cause:** A host may give any value for an amended key. It laid the job's values over its own, so its own stayed where the job had the default.

**Fix:** A host that adopts the job's settings first drops all that it was given.

**Test:** `tests/cluster/protocol/test_amendments.py`: `test_a_newcomer_takes_the_jobs_value_of_an_amended_setting`.
