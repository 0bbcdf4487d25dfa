# The advised fork repeated rows if the lost amendment had changed the batch

**Found by:** a model that tested the operator's tools (`operator/advised_fork_after_a_lost_amendment_repeats_rows`). No release
had it.

**How it showed:** It went back 160 rows.

**Cause:** Its rows were counted with the older log's amendments.

**Fix:** If the manifest shows a lost amendment, and the fork's spec or a file in `specs/` has other data, weights, batch or ramp,
the fork needs `--reshuffle`. The way to the same bits is new: `amend --step` gives the lost amendment again, and `train` then
takes up the checkpoint.

**Test:** `tests/store/test_after_repairs.py`.

**Cost:** None.
