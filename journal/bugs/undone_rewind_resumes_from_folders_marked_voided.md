# An undone rewind left its chain marked as voided

**Found by:** a model, testing the `store` part, with `undone_rewind_resumes_from_folders_marked_voided`.

**How it showed:** Deleting the voided folders destroyed the run.

**Cause:** `recover` treated the undoing as a lost log: it took the state in `run.json`, less all that was marked.

**Fix:** It takes the last state in which the log kept that checkpoint, with its checkpoints, chains and records. The log's pins and retention stay, and so do its amendments of later steps.

**Test:** `tests/store/test_lasting_chains.py`: `test_an_undone_rewind_leaves_no_mark_on_the_chain`.

**Cost:** `recover` reads the whole log. One entry holds the records of at most 10,000 steps.
