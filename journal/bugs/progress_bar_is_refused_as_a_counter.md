# A progress bar was refused as a counter

**Found by:** a model tester of the fixes to models, as a lead with no script.

**How it showed:** A `forward` that called `bar.update()` of tqdm, or `advance` of rich, was refused. No release had this.

**Cause:** [The watch](../watching-forward.md) followed the names in the bar's own code to its count.

**Fix:** The names in those two packages count only once a call into them returns something that may hold the count. A model that
reads `bar.n` is still refused. Other packages' objects are watched as before, since one may change a tensor in place.

**Test:** `test_a_progress_bar_may_be_updated_but_not_read` in `tests/nn/test_state.py`, and the next one.

**Cost:** None.
