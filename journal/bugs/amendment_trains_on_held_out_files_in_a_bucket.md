# An amendment trained on held-out files in a bucket

**Found by** the model tester of connectors: `connectors/amendment_trains_on_held_out_files_in_a_bucket`.

**How it showed.** After a restart had brought held-out files at `s3://`, a source whose pattern matched them was accepted.

**Cause.** The files of a recorded table were those that exist on a disk.

**Fix.** They include objects in a bucket, which are compared by name.

**Test.** `tests/data/test_bucket.py`: `test_an_amendment_does_not_train_on_files_that_a_restart_held_out`.

**Cost.** None.
