# A step of `keep_every` never got its full checkpoint

**Found by:** a model, testing the `store` part, with `keep_every_step_never_gets_its_full_checkpoint`.

**How it showed:** After a kill between the step's increment and its full save, the chain was kept for good.

**Cause:** A generation took the step that it loaded for saved.

**Fix:** A generation that loads an increment which is kept for good saves it in full at once.

If later increments were committed before the kill, no generation loads that one, and its chain still stays. Mending that needs a save in the middle of a load, and a rule of the log for a full save of an earlier step. It costs only space, and stays open.

We tried holding later increments back until that full save is committed. In the simulator, with steps of 1 s and a slow save, a lost host then cost 8 finished steps where it had cost none. That is worse than the bug.

We then worked out the save in the middle of a load, and didn't build it. A recovery would give up the state that survivors hold, and wait for a whole full save. A fleet that loses hosts faster than that would never train again, and such a fleet is the one that meets this bug. `recover` also takes a later generation's folder for the newer one.
Keeping the period's next full checkpoint instead would delete a step that the user was promised. As it is, that step stays, and every command reads it.

**Test:** `tests/store/test_lasting_chains.py`: `test_an_increment_that_would_be_kept_for_good_is_saved_in_full`.

**Cost:** One full save.
