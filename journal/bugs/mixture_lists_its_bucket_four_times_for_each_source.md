# A mixture listed its bucket four times for each source

**Found by:** a model, reading public reports and outside specs.

**How it showed:** 100 sources among 1,200 files took 163 s to open.

**Cause:** Each search for files made a client, and listed the folder.

**Fix:** A job's searches share both. A lone file is looked up by its name.

**Test:** `tests/data/test_bucket.py`: `test_a_mixtures_sources_share_one_listing_with_each_other_and_with_ranks`.
