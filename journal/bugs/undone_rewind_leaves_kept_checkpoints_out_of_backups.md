# An undone rewind left earlier checkpoints voided

**Found by:** a model, testing the `store` part, with `undone_rewind_leaves_kept_checkpoints_out_of_backups`.

**How it showed:** No backup had the multiples of `keep_every`, and `log` lacked the steps (`undone_rewind_loses_the_records_of_its_steps`).

**Cause:** `recover` treated the undoing as a lost log: it took the state in `run.json`, less all that was marked.

**Fix:** It takes the last state in which the log kept that checkpoint, with its checkpoints, chains and records. The log's pins and retention stay, and so do its amendments of later steps.

**Test:** `tests/store/test_undone_rewinds.py`: `test_the_run_gets_its_checkpoints_and_records_back`.

**Cost:** `recover` reads the whole log. One entry holds the records of at most 10,000 steps.
