# PEFT ignored the adapters of `MultiheadAttention`

**Found by:** a model that tested as a researcher (`researcher/adapter_of_multihead_attention_is_ignored_by_peft`).

**How it showed:** The adapter loaded, and the attention's training was lost.

**Cause:** PEFT wraps a module's forward. `in_proj_weight` is no module, and `out_proj` is never called.

**Fix:** An adapter's export is refused if any code but its own module's multiplies by the weight.

**Test:** `tests/exporting/test_adapter_base.py`.

**Cost:** Such a run must be exported merged.
