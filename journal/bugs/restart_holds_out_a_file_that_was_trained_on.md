# A restart held out a file that had been trained on

**Found by:** a model that tested the fixes of amendments (`amendments/restart_holds_out_a_file_that_was_trained_on`).

**How it showed:** A fork was started with its parent's training file as held-out data, and an amended run with its
first data in a new place.

**Cause:** A restart compared only the paths of the run's own files.

**Fix:** Held-out files that are new to the run are compared with the samples of all that it and its ancestors have
trained on, as in a fork.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** None.
