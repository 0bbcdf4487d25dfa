# `train` asked for an option that it didn't have

**Found by:** a model, testing the `connectors` part, with `connectors/train_cannot_resume_a_run_with_a_secret_file`.

**How it showed:** It refused a run whose hosts had used `--secret-file`, and asked for that file.

**Cause:** Only `join` took one.

**Fix:** `train` takes it too, on the command line and in Python.

**Test:** `tests/store/test_restores.py`: `test_train_takes_the_secret_file_that_it_asks_for`.

**Cost:** None.
