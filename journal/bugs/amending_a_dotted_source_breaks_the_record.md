# Amending a source with a dot in its name broke the record

**Found by:** a model that tested the operator's tools (`operator/amending_a_dotted_source_breaks_the_record`).

**How it showed:** Training followed, but `replay`, `rows` and `eval` were refused for a source `c4` with no weight.

**Cause:** The key was split at every dot.

**Fix:** A dotted key now finds a name that is there already, in `--set` too. Tables that release 0.3.0 recorded in that
way are mended as they are read.

**Test:** `tests/audit/test_amend_checks.py`.

**Cost:** None.
