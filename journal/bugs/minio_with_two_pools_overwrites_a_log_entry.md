# A MinIO with two pools overwrote a log entry

**Found by:** a model, testing the `connectors` part, with `connectors/minio_with_two_pools_overwrites_a_log_entry`.

**How it showed:** `amend` and the leader both committed one entry, and the log was broken.

**Cause:** MinIO checks `If-None-Match` only in the pool that it picked. The probe raced once, and compared only what it
read back.

**Fix:** On a server with several drives, each start races four uploads 40 times, and refuses the store if two are told
that they created the object. I first held back the bodies of 16 signed uploads, and expected that to show it every
time. It showed in 6 races of 12, where four plain uploads showed in 15 of 20. Races miss a pool that gets almost no new objects.

So a start first begins two multipart uploads of one name, and asks for a list of one. One pool says that it cut the list short. Several merge their lists, and drop that flag. This needs no luck, but needs keys that may list uploads, so the races stay for the others. A pool that is added under a live job is noticed only at the next start.

**Test:** `tests/cloud/test_gateways.py`: `test_a_minio_with_several_pools_is_always_refused`.

**Cost:** 160 small uploads at each start on such a server. Twenty races took 0.9 s on crowded cores.
