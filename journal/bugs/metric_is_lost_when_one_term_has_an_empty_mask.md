# A metric was lost when one of its terms had an empty mask

**Found by:** a model that tested the fixes to tracing (`tracing/metric_is_lost_when_one_term_has_an_empty_mask`).

**How it showed:** The log lacked `main + rare` at such steps, or the check refused the module. No release had this.

**Cause:** A term with a count of 0 had no mean, and took the sum with it.

**Fix:** Such a term adds 0, as with `clamp(min=1)`. It does so without the clamp too, where PyTorch has NaN.

**Test:** `test_a_metrics_term_with_an_empty_mask_adds_nothing` in `tests/models/pytorch/test_unseen.py`.

**Cost:** none.
