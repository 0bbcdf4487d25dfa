# `train` goes on past an emptied old entry

**Found by:** a model tester of the fixes to the store, as a lead.

**How it showed:** Entry 2 of a run at step 20 was emptied, and `train` went on to step 40 with code 0.

**Cause:** A start lists the entries, and reads only from the last that carries a state.

**No bug.** `verify` and `log` gave code 3 and named the entry, and `export` worked. After the advised `--skip-damaged` the run passed `verify`, and step 40 had the digest of an undamaged run.
So the training was neither lost nor wrong. To see such damage at a start would take reading the whole log, which is what `verify` is for.
