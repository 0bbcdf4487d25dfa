# Products outside autocast were rounded

**Found by:** a model that tested models (`models/forced_float32_is_rounded_in_bf16_runs`).

**How it showed:** Rotary angles from `position_ids` were off by whole radians in a `bf16` run.

**Cause:** The import read through `autocast(enabled=False)`, and every product took the run's precision.

**Fix:** A product's node can be `unrounded`. The import marks those in such a block, and those of data and constants
alone, since transformers enters the block only if autocast is on. Computing a forced linear layer with `matmul` would
have hidden it from LoRA and Muon.

**Test:** `test_products_outside_autocast_stay_in_float32` in `tests/models/pytorch/test_unseen.py`,
`tests/frozen/test_mended_graphs.py`.

**Cost:** A new key in the spec, which earlier releases refuse. Those products run at float32's speed, and attention in
such a block stores its scores and can't generate.
