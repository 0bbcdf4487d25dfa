# An imported module's counters in its class or in globals were frozen

**Found by:** a model that tested models (`models/counters_in_imported_forward_are_frozen`).

**How it showed:** A term that begins after 20 calls never began.

**Cause:** The import's own guard skipped classes, global objects and private names.

**Fix:** [One watch](../watching-forward.md) serves both kinds of model.

**Test:** `test_a_counter_outside_the_module_is_refused` in `tests/models/pytorch/test_unseen.py`.

**Cost:** The check makes one more forward pass in PyTorch for each number of rows.
