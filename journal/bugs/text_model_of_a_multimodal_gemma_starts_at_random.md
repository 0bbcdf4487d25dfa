# Gemma 3's text model started at random

**Found by:** a model that tested models (`models/text_model_of_a_multimodal_gemma_starts_at_random`).

**How it showed:** With `architectures = ["Gemma3ForCausalLM"]`, no published tensor was used, and the job only warned.

**Cause:** The text class doesn't know the folder's names. Its missing tensors were compared with the multimodal class's names, and so looked like ones that the user had added.

**Fix:** The published class is loaded, and its decoder is taken out of it. A tensor counts as added only if the same class lacks it without the user's keys.

**Test:** `test_the_text_model_of_a_multimodal_folder_has_its_weights` in `tests/models/pytorch/test_accounted_tensors.py`.
