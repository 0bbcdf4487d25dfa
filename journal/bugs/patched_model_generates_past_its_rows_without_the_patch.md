# A patched model generated past its rows

**Found by:** a model that tested models (`models/patched_model_generates_past_its_rows_without_the_patch`).

**How it showed:** A window that a hook added was missing there.

**Cause:** Only classes were searched for the user's code.

**Fix:** Hooks, instances and transformers' own files are searched too, and any line of the user's that called PyTorch counts. A first version took huggingface_hub's functions in those files for the user's.

**Test:** `test_a_hook_or_a_patch_may_hide_a_window` in `tests/inference/test_lengths.py`.

**Cost:** A model with a harmless hook also keeps to its rows.
