# A file of only a licence barred every held-out file under it

**Found by** the model tester of these fixes to data: `a_file_of_only_a_licence_bars_held_out_files`.

**How it showed.** A new run on source files was refused.

**Cause.** Such a file is the [head](head_of_a_training_file_is_held_out.md) of all the others.

**Fix.** The shared tokens must be most of a set's 16 longest files. Rows that are split off the training data aren't compared.

**Test.** `tests/audit/test_held_out_apart.py`: `test_a_file_of_only_the_licence_bars_no_other`.

**Cost.** One head among many other held-out files goes unseen.
