# One bad read made `recover` give up sound steps

**Found by:** `tests/store/test_random_operations.py` with 276 more seeds, of which two failed this way. We then spoiled the requests of ten commands one by one.

**How it showed:** After one page in place of a manifest, `recover` gave up the last checkpoint. After one in place of the log's next slot, or one miss of a command's first entry, it skipped a sound entry, `verify` failed, and other commands ended with code 3. We saw this only through the store's interface: a bucket's client already drops most pages.

**Cause:** Each reader had to ask twice by itself, and a dozen didn't. The store asked twice for a missing file only once it had read one of the run's.

**Fix:** The store itself believes a small file of a run only if it bears its own hash, or comes again. It always asks twice for a missing one.

**No bugs:** Six other seeds showed mistakes of the test's model. It took a damaged file that a killed backup was replacing for a second loss. And it expected an older log to keep a checkpoint that only the newer one had pinned. That folder stays whole, which the model now checks.

**Test:** `tests/store/test_every_bad_read.py`. The property test then passed with 400 further seeds. Of those, 120 also drew restores of the whole backup, and lost files.

**Cost:** A second read of each spec, mark, and other file of under 64 KiB that bears no hash. Entries and manifests are still read once.
