# Valid modules ended in tracebacks

**Found by:** a model that tested models (`models/valid_modules_end_in_tracebacks`, and
`earlier/casts_and_constants_give_other_values` from an earlier review).

**How it showed:** BART's classifiers, MobileBERT, a sparse buffer, a scalar's `sum(0)` and `gather` on a constant
raised Python's own errors.

**Cause:** Each rule assumed the usual form of its operation.

**Fix:** Empty weights, sparse buffers, that sum and that `gather` work. A view of `x[mask]` and an index that is a
buffer are refused by name. Any other stray error of the importer becomes a refusal with the operation and its line.

**Test:** `test_unusual_forms_train` and the test after it, in
`tests/models/pytorch/test_unseen.py`.

**Cost:** none.
