# A receipt left out the processors that had joined

**Found by:** a model tester.

**How it showed:** A host with another processor computed a quarter of a replay's rows on the fleet's step, and no receipt named that processor.

**Cause:** Only `generation` entries were read. A fleet's joiners are in `members` entries.

**Fix:** Both kinds are read.

**Test:** `tests/audit/test_processors.py`.

**Cost:** Each host reads a scratch run's whole log once, as that run ends.
