# A metric took a layer's adapter away

**Found by:** a model that tested models (`models/metric_changes_which_layers_lora_adapts`).

**How it showed:** With a metric of a weight's size, that layer stayed frozen.

**Cause:** Any reader but a linear layer made a weight count as tied, even one that only a metric needs.

**Fix:** Only the loss's nodes count. A run or a fork of 0.3.0 keeps its old adapters.

**Test:** `tests/models/test_lora_tracing.py`, `tests/frozen/test_mended_models.py`.

**Cost:** none.
