# A published Qwen3.5 kept to its training length

**Found by:** a model that tested models (`models/published_qwen3_5_generates_only_to_its_training_length`).

**How it showed:** Its text model alone went further.

**Cause:** The multimodal classes weren't among the compared families.

**Fix:** Three of them were compared with PyTorch past their rows, and added.

**Test:** `test_a_multimodal_model_goes_as_far_as_its_text_model` in `tests/inference/test_lengths.py`.
