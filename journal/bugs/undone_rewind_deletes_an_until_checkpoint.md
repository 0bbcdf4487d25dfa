# An undone rewind lost pins and amendments

**Found by:** a model, testing the `store` part, with `undone_rewind_deletes_an_until_checkpoint`.

**How it showed:** The job deleted a checkpoint of `--until`. Amendments since the last save went too (`undone_rewind_drops_the_amendments_since_the_last_save`).

**Cause:** `recover` treated the undoing as a lost log: it took the state in `run.json`, less all that was marked.

**Fix:** It takes the last state in which the log kept that checkpoint, with its checkpoints, chains and records. The log's pins and retention stay, and so do its amendments of later steps.

**Test:** `tests/store/test_undone_rewinds.py`: `test_it_keeps_the_pins_and_amendments_that_came_since`.

**Cost:** `recover` reads the whole log. One entry holds the records of at most 10,000 steps.
