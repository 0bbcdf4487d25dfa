# `verify` passed increments that couldn't be read

**Found by:** a model, testing the `verdicts` part, with `verify_passes_increments_that_cannot_be_read`.

**How it showed:** `export --step 10` gave code 3 for a step that it had called intact.

**Cause:** It passed every part of the newest chain, though one that came before a late full save is read from the older base.

**Fix:** It passes only the parts that have that chain's base.

**Test:** `tests/store/test_lasting_chains.py`: `test_verify_reads_an_increment_from_its_own_base`.

**Cost:** It reads the older chain too.
