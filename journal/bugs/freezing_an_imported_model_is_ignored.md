# Freezing an imported model did nothing

**Found by:** a model that tested the connectors (`connectors/freezing_an_imported_model_is_ignored`).

**How it showed:** After `pretrained` of a BERT or a Gemma, `requires_grad_(False)` and the loop over `named_parameters()`
were ignored, and every weight trained.

**Cause:** An import had no parameters until a `Job` captured it, and then took `requires_grad` from the PyTorch module
alone.

**Fix:** It has a stand-in for each from the start. What is changed on those, or on the declared ones after a `Job`, holds
for the capture and the check. The PyTorch module is left as it was, and a run of 0.3.0 resumes unfrozen.

A second model found two bugs that this brought. LoRA left a frozen classifier's new head at random
(`models/frozen_import_with_lora_keeps_a_random_head`), so with LoRA what the base lacks isn't frozen this way. Freezing for
the next job failed the last one's check (`models/freezing_for_the_next_job_refuses_the_last`), so a job copies the
parameters. Freezing one part of a fused layer froze all (`models/freezing_a_part_of_a_fused_layer_freezes_all`), and is
refused.

**Test:** `tests/models/pytorch/test_own_tensors.py`.

**Cost:** The script of a stored run that froze everything, and had no LoRA, is now refused, so that run needs `stored_job`.
