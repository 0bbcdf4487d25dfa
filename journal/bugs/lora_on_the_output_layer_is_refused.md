# LoRA on the output layer was often refused

**Found by:** a model that tested models (`models/lora_on_the_output_layer_is_refused`).

**How it showed:** With an accuracy or label smoothing, `Job` said "Only a split tensor can be gathered".

**Cause:** Adding the adapter gathers the logits, and the graph's own gather was then copied too.

**Fix:** That gather is left out.

**Test:** `tests/models/test_lora_tracing.py`.

**Cost:** none.
