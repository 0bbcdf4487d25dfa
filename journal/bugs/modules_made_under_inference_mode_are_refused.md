# Modules that were made under `inference_mode` were refused

**Found by:** a model that tested the fixes to models, as a lead with no script.

**How it showed:** The report's traceback was gone. But a frozen teacher in bfloat16, or with its own `train`, failed with
"Inference tensors do not track version counter", and so did not train. `pretrained` with `num_labels` under the caller's
`inference_mode` was refused.

**Cause:** The check gave an inference tensor ordinary data, and `pretrained` drew a new head in the caller's mode.

**Fix:** Each parameter is converted in its own mode, and `pretrained` turns the mode off.

**Test:** `tests/models/pytorch/test_callers.py`.

**Cost:** none.
