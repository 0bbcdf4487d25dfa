# A config that was named by another path needed its starting weights again

**Found by:** a model that tested as a researcher (`researcher/resume_from_another_folder_needs_the_source`).

**How it showed:** `train ../job.toml` was refused once the source of `model.weights` had gone.

**Cause:** Paths were compared as text.

**Fix:** Two paths are the same if they lead to one place. If the recorded place is gone, the config's relative path
counts as the same, since the whole folder may have moved.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** None.
