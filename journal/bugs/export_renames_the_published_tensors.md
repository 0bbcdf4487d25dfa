# An export renamed the published tensors

**Found by:** a model that tested the clients (`export_renames_the_published_tensors`).

**How it showed:** transformers 4.57 loaded an exported Pythia or ViT with random layers. 0.5.0 has it too.

**Cause:** transformers 5 renames those as it loads them, and the export undid that only for models with experts.

**Fix:** It does so for every model.

**Review:** Tensors that transformers splits as it loads them, such as Nomic BERT's `Wqkv`, aren't joined again. transformers 5 loads that export rightly.

**Test:** `test_tensors_have_the_names_that_transformers_saves` in `tests/exporting/test_as_loaded.py`.

**Cost:** `load_state_dict` doesn't take such a file, but `from_pretrained` does. Runs of 0.5.0 have no record of the names, and export as before.
