# A fork took changed held-out files in silence

**Found by:** a model tester of the fixes to the job in force.

**How it showed:** After a held-out file was overwritten, a fork with no config listed no change, and had other held-out losses than its parent for the same bits. A resume refused that file.

**Cause:** Only the training data was compared with its fingerprints.

**Fix:** Held-out files and named sets are compared too, unless the user names the files or another tokenizer.

**Test:** `tests/job/test_in_force.py`: `test_a_fork_takes_changed_held_out_files_only_if_they_are_named`.

**Cost:** A fork hashes its held-out files once more.
