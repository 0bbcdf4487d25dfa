# `recover` never took back a mended checkpoint

**Found by:** a model, testing the `store` part, with `recover_never_takes_back_a_mended_checkpoint`.

**How it showed:** After the files had arrived, a second `recover` said that all agreed.

**Cause:** It never looked at what it had set aside.

**Fix:** It judges every folder afresh, by all of its bytes.

**Test:** `tests/store/test_recovery_choice.py`: `test_it_takes_back_the_checkpoints_whose_files_came_late`.

**Cost:** `recover` reads every kept checkpoint, as `verify` does.
