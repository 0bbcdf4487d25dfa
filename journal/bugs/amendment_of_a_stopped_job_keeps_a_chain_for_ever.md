# The amendment of a stopped job never got its full checkpoint

**Found by:** a model, testing the `store` part, with `amendment_of_a_stopped_job_keeps_a_chain_for_ever`.

**How it showed:** The increment's chain was kept for good, and `prune` refused it.

**Cause:** A generation took the step that it loaded for saved.

**Fix:** A generation that loads an increment which is kept for good saves it in full at once.

If later increments were committed before the kill, no generation loads that one, and its chain still stays. Mending that needs a save in the middle of a load, and a rule of the log for a full save of an earlier step. It costs only space, and stays open.

**Test:** `tests/store/test_lasting_chains.py`: `test_an_increment_that_would_be_kept_for_good_is_saved_in_full`.

**Cost:** One full save.
