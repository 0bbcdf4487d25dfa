# Under LoRA, a module saw its frozen parameters as trainable

**Found by:** a model that tested the fixes to tracing (`tracing/lora_thaws_what_the_module_froze`).

**How it showed:** A penalty over the parameters with `requires_grad` took in the frozen ones, and a frozen teacher's
confidence was refused as weights. No release had this.

**Cause:** The fix for `no_grad` set `requires_grad` on every parameter during the capture and the check.

**Fix:** The flags stay as they are. Only the tape knows which weights get an adapter.

**Test:** `test_a_module_sees_its_frozen_parameters_as_frozen` in `tests/models/test_lora_tracing.py`.

**Cost:** none.
