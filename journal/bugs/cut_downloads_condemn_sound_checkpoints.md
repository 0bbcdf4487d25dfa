# A gateway that cut long replies got sound checkpoints called damaged

**Found by:** a model, testing the new code, with `store/cut_downloads_condemn_sound_checkpoints`.

**How it showed:** `train` ended with code 3, where 0.3.0 gave 75. No release had it.

**Cause:** The new test for a file that fails alone read only one byte of the other file.

**Fix:** It reads the other file whole, and in a bucket takes only one that is as large.

**Test:** `tests/store/test_passing_faults.py`: `test_a_gateway_that_cuts_long_replies_damages_no_shard`.

**Cost:** None.
