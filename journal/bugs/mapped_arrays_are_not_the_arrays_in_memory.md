# Mapped arrays were other data than the same arrays in memory

**Found by** a model tester of the audits: `mapped_arrays_are_not_the_arrays_in_memory`.

**How it showed.** After a script went from one form to the other, `replay` gave code 4, and a fork started at row 0 and could hold out trained rows.

**Cause.** The two forms are hashed in different ways, and stored runs have both.

**Fix.** Arrays that a run doesn't know are also hashed as the other form, and take the fingerprint that the run has. Only the first 1,024 choices of mapped arrays are tried, beginning with a change of all. At first held-out arrays were left out (`held_out_arrays_in_the_other_form_were_trained_on`), and then a run's own changed their form (`unchanged_fork_that_scores_its_training_arrays_is_refused`).

**Test.** `tests/audit/test_other_forms.py`.

**Cost.** An array in memory is hashed once more when it is copied, and at each restart. Files that a run knows as arrays in memory are read twice at each start.
