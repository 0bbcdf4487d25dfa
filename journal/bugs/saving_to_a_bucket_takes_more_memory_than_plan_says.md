# Each upload copied its shard

**Found by:** the tester of `cluster`, a model, with `cluster/saving_to_a_bucket_takes_more_memory_than_plan_says.py`. It is K54.

**How it showed:** A save took 1,509 MiB, where `plan` said 1,219.

**Cause:** The bucket's client joined a shard's one buffer into new bytes.

**Fix:** It uploads the buffer itself. The script's host took 1,236 MiB.

**Test:** `test_a_shard_is_uploaded_without_a_copy` in `tests/cloud/test_uploads.py`.

**Cost:** none.
