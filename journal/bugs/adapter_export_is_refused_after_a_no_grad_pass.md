# A pass under `no_grad` kept an adapter from being exported

**Found by:** a model tester of researchers' workflows (`adapter_export_is_refused_after_a_no_grad_pass`).

**How it showed:** A teacher's plain layer "does more than multiply by its weight". No release had this.

**Cause:** The capture detaches a layer's result under `no_grad`, which counted as the layer's own operation.

**Fix:** `detach` changes no value, so it doesn't count.

**Test:** The last of `tests/exporting/test_wrapped.py`.

**Cost:** None.
