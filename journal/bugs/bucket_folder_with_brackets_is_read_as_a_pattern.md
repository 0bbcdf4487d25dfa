# A bucket's folder with brackets was read as a pattern

**Found by:** a model that tested the connectors (`connectors/bucket_folder_with_brackets_is_read_as_a_pattern`).

**How it showed:** A matched file in `web[1]` was refused, or replaced by that of `web1`.

**Cause:** Names are matched again once they are resolved, and a bucket tried the literal name only if its folder had no
special sign.

**Fix:** The literal name is always tried first, as on a disk.

**Test:** `test_patterns_match_in_a_bucket_as_on_a_disk` in `tests/data/test_bucket.py`.

**Cost:** Two more requests for a pattern with a wildcard in a folder.
