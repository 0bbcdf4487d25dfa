# An amended run's own moved shards were taken for other data

**Found by** a model tester of the audits: `moved_shards_of_an_amended_run_are_accused`.

**How it showed.** With four shards in each of two stages, and masks or a cleaned copy, `replay` gave code 4 and `train` refused them.

**Cause.** Each file had a look-alike in the other stage, and only the first eight combinations were tried.

**Fix.** The first guesses are that all of a source's files moved as its first did. Look-alikes that are scattered over other folders still get only eight.

**Test.** `tests/audit/test_moved_inputs.py`: `test_many_shards_with_namesakes_in_another_stage_are_told_apart`.

**Cost.** None.
