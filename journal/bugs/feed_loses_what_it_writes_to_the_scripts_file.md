# A feed lost what it wrote to the script's file

**Found by:** a model, testing the `researcher` part, with `researcher/feed_loses_what_it_writes_to_the_scripts_file`.

**How it showed:** `train` ended with 0, and the file was empty.

**Cause:** cloudpickle turned the file into a `StringIO`.

**Fix:** The function now runs in the script's own process, and is never pickled. See [the decision](../where-a-feed-runs.md).

**Test:** `tests/api/test_feeds_process.py`: `test_each_line_reaches_the_scripts_file_once`.

**Cost:** None.
