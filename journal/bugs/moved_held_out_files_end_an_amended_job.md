# A job ended when it reached moved held-out files of an amendment

**Found by** a model tester of the fixes to data, as a lead with no script.

**How it showed.** A host can name only one set of held-out files. It was refused at the first step that had the other set.

**Cause.** The other set was looked for only where it was recorded.

**Fix.** It is also looked for where the named set's move would put it, and checked by its fingerprint. Sets that moved apart still take a restart each, as the refusal says.

**Test.** `tests/audit/test_moved_inputs.py`: `test_held_out_files_of_a_later_step_are_found_beside_those_that_are_named`.

**Cost.** None.
