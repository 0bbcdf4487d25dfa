# A stored run with masked held-out rows couldn't resume

**Found by** a tester of the fixes to data, a model: `data/old_run_with_masked_held_out_rows_cannot_resume`.

**How it showed.** The script of a 0.3.0 run on a masked array with `hold_out` was refused by `train`, `fork` and `replay`.

**Cause.** Only the training data was [read as that release read it](masked_arrays_lose_their_mask.md).

**Fix.** Held-out data is too, in such a run and its forks, unless a rank would then have other rows. So are the sources of a held-out `Mixture`.

**Test.** `tests/frozen/test_masked_held_out.py`.

**Cost.** An earlier release's run starts one more process at each command for each held-out class.
