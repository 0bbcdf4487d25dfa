# An export lost the mark of its run's token files

**Found by:** a model tester of the last fixes to outputs.

**How it showed:** A run that names no tokenizer refuses token files that another tokenizer made. Its export took them, in `eval` and as a new run's weights.

**Cause:** The mark was only in the run's sources.

**Fix:** An export with no tokenizer has the mark in `samebits.json`. It is read from a folder or a bucket, for `eval`, `model.weights` and `model.pretrained`. It is not read from the hub, and earlier exports have none.

**Test:** `test_an_export_knows_its_runs_mark` and `test_so_does_a_run_that_begins_from_it` in `tests/data/test_new_files.py`.

**Cost:** None.
