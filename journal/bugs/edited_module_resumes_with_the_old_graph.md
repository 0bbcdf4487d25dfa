# An edited module resumed with its old graph

**Found by:** a model that tested models (`models/edited_module_resumes_with_the_old_graph`).

**How it showed:** After `mse_loss` was edited to `l1_loss` and the script began to import transformers, `train`
finished the run with the old loss.

**Cause:** Any difference in the libraries' recorded versions put the stored graph in place of the script's.

**Fix:** A difference in versions excuses nothing. See [telling an edit from an upgrade](../edit-or-upgrade.md). The
check against PyTorch would not have been enough: it turns dropout off, and can't see a clamp that no row reaches. An
older test had asserted the bug, since its "same" module had lost the dropout of its attention.

**Test:** `tests/models/pytorch/test_resuming.py`, `tests/frozen/test_mended_models.py`.

**Cost:** A resume whose graph differs from the stored one captures the module again, and after an upgrade of PyTorch
computes both graphs on a few rows. It wasn't timed. The sources have a new key.
