# A fork could hold out arrays whose last rows its parent had trained on

**Found by** a model tester, as a lead with no script.

**How it showed.** The parent had trained on the second of the two datasets that `hold_out` returns, and the fork held out the whole.

**Cause.** Only a run on the first of the two was compared.

**Fix.** Both are, by their ranges of rows.

**Test.** `tests/audit/test_held_out_apart.py`: `test_a_fork_knows_that_its_parent_trained_on_the_second_part_of_a_split`.

**Cost.** None.
