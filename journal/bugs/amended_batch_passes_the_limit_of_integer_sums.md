# An amended batch passed the limit of integer sums

**Found by:** a model that tested the fixes of amendments (`amendments/amended_batch_passes_the_limit_of_integer_sums`).

**How it showed:** `amend` took a batch that a fork refuses, with too many terms for 32 bits.

**Cause:** Only a new `Job` counted them.

**Fix:** `amend` counts them when the batch grows.

**Test:** `tests/audit/test_amend_checks.py`.

**Cost:** None.
