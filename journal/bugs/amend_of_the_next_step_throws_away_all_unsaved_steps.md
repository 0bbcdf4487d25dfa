# An amendment of the step under way lost all unsaved steps

**Found by:** the tester of `history`, a model, with `history/amend_of_the_next_step_throws_away_all_unsaved_steps.py`. It is K60.

**How it showed:** The job went back to its last checkpoint.

**Cause:** Ranks could stop only after a step's update.

**Fix:** The leader orders them to abandon the step. They agree on that with its totals, and save the state that they still have. **Still open:** a step whose update begins before the order arrives, about a second after the command. No cheap fix is possible. The update overwrites the state that the amended step must start from, so only a checkpoint has it. A look at the log before every update would still race with the command. Closing the gap takes a commit before every update, or a second copy of the state for each step that ranks are ahead. The redone steps get the same bits, and an `amend` without `--step` redoes none.

**Test:** `test_an_amendment_of_the_step_under_way_redoes_none` in `tests/cluster/test_live_commands.py`, and an expected failure in `tests/cluster/protocol/test_amendment_timing.py`.

**Cost:** none.
