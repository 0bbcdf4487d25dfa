# A fork's adapter named a base that it wasn't trained on

**Found by:** a model that tested as a researcher (`researcher/forked_adapter_names_the_wrong_base`).

**How it showed:** PEFT loaded the adapter on the named base, and gave other logits than the run.

**Cause:** A fork has its parent's frozen weights, but records its own config's model.

**Fix:** The export of a fork compares its frozen weights with the named base's, and names none if they differ or can't
be read. Copying the parent's record to the fork would have left stored forks wrong.

**Test:** `tests/exporting/test_adapter_base.py`.

**Cost:** Exporting a fork's adapter reads the base once.
