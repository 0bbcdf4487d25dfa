# `--skip-damaged` ended another release's job

**Found by:** a model, testing the `operator` part, with `skip_damaged_ends_a_live_job_of_another_release`.

**How it showed:** A job of 0.4.0 ended with its steps unsaved.

**Cause:** Only `interject` asked whose job was live.

**Fix:** A skip asks too.

**Test:** `tests/store/test_recovery_choice.py`: `test_no_entry_is_skipped_under_another_releases_job`.

**Cost:** None.
