# A run of 0.2.0 with NaN in a hidden key no longer replayed

**Found by:** a model that tested the store (`store/old_run_with_hidden_nan_no_longer_replays`).

**How it showed:** 0.2.0 had skipped the steps whose masked padding held NaN. Later releases take them, so `replay`
ended with code 4, and blamed a machine.

**Cause:** [The fix for such keys](../hidden-keys-that-are-not-finite.md) changed those steps under the same arithmetic
version. The old result depended on the processor, so no kernel can give it again.

**Fix:** A replay skips each step that a release before 0.3.0 logged as not finite, and adds a metric that shows whether
an input of attention was not finite there (`audit/old_skips.py`). Only then does it accept the log's missing numbers,
and the receipt lists the step. Any other such skip is still a difference. A metric needs no second pass, and works in
every layout. A resume doesn't do this: if such a step was logged after the last checkpoint, its redo differs, and the
run needs a `rewind` to that checkpoint.

**Test:** `tests/frozen/test_hidden_nan.py`, on a run that 0.2.0 made.

**Cost:** Receipts have a new field, `followed_skips`.
