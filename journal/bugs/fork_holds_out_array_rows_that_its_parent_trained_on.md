# A fork could hold out array rows that its parent had trained on

**Found by** a tester of the fixes to data, a model: `data/fork_holds_out_array_rows_that_its_parent_trained_on`.

**How it showed.** A script's fork held out some rows of its parent's arrays, or a mixture with them. A restart of it held out the whole.

**Cause.** Only a set's own fingerprint was compared with the trained ones, and only by `fork`.

**Fix.** A fork and a restart take each new set apart into the datasets that it has rows of, and compare those with the recorded corpora. Rows that the parent held out too are allowed.
Arrays that a script has sliced itself are other data, and aren't recognised.

**Test.** `tests/audit/test_held_out_later.py`: `test_array_rows_that_a_parent_trained_on_are_refused`.

**Cost.** New held-out data in memory is hashed again.
