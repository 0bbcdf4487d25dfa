# Reading an increment took three requests for each tensor

**Found by:** a model that exported a stopped run from a slow bucket.

**How it showed:** An export of 24 layers and 15 increments made 10,242 requests, where a backup made 357.

**Cause:** One process goes forward a tensor at a time. For each, it checked the file's header again, walked the file's whole table, and read only that tensor's sums.

**Fix:** Both kinds of checkpoint share one reader, which indexes the blocks and checks each header once. It reads an increment in windows of up to 4 MiB, and keeps the last.

**Test:** `test_reading_an_increment_takes_a_few_requests_for_each_file` in `tests/store/checkpoints/test_increments.py`. A file took 33 requests before, and takes at most 6.

**Cost:** up to 64 MiB of memory for a chain.
