# LoRA on tied projections ended in a traceback

**Found by:** a model that tested the arithmetic (`arithmetic/lora_on_tied_projections_crashes_with_a_malformed_graph`).

**How it showed:** `ValueError: The graph is malformed`.

**Cause:** A column and a row layer with one weight each made that weight's factors, in other shapes.

**Fix:** It is refused by the weight's name, with the advice to name the other layers.

**Test:** `tests/models/test_lora_tracing.py`.

**Cost:** none.
