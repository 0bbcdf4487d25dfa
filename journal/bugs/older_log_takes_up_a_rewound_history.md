# An older log took up a checkpoint that a lost rewind had given up

**Found by:** a model, testing the new code, with `data/older_log_takes_up_a_rewound_history`. No release had it.

**How it showed:** The run had gone back from step 80 to 0, and trained to 10. With a log of step 20 it went on from 80.

**Cause:** Only folders past the log's end were looked at.

**Fix:** A checkpoint doesn't count if a later generation has a folder of its step or an earlier one. A lost rewind that
no save followed leaves no trace, as in any backup that is older than it.

**Test:** `tests/store/test_restores.py`: `test_an_older_log_takes_up_nothing_that_a_lost_rewind_gave_up`.

**Cost:** None.
