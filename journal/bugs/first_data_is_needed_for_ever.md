# A host needed a run's first data after an amendment had replaced it

**Found by:** a model that read the guide, which stated it as a limit.

**How it showed:** With those files deleted, no host could start, though no step to come read them.

**Cause:** Every host made its job into the run's first, with that data.

**Fix:** A host holds the first spec and the data that it brought, and opens other data only for steps that need it.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** None.
