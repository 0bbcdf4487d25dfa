# `export --overwrite` replaced the run's starting weights

**Found by** the tester of a researcher's work, a model: `researcher/export_overwrites_starting_weights`.

**How it showed.** Exporting to the folder in `model.weights` succeeded, and a later fork was refused.

**Cause.** The guard knew only `model.pretrained`.

**Fix.** `exporting/destination.py` lists every folder that the run's record names: `weights`, `pretrained`, an adapter's base, and each tokenizer, through links too. A weights file counts only if the export would replace it, so `start.safetensors` may lie beside an export.

**Test.** `tests/exporting/test_overwriting.py`: `test_overwrite_spares_the_folder_of_model_weights`.

**Cost.** None.
