# A fork with no config refused data that had moved

**Found by:** a model tester.

**How it showed:** `fork --set data.files=NEW` ended with the advice to pass `--set data.files=PATH`.

**Cause:** It opened all of the parent's data at its recorded place, before it read the keys.

**Fix:** It opens only the sources for which no key names other inputs, and compares the new rows' fields with the graph's.

**Test:** `tests/job/test_in_force.py`: `test_a_fork_needs_no_files_that_it_replaces`.

**Cost:** None.
