# After an amendment of the data, new held-out files were ignored

**Found by:** a model that checked the record under faults
(`history/new_held_out_files_are_ignored_after_a_data_amendment`).

**How it showed:** Hosts that were started with other files went on logging the old ones' loss.

**Cause:** An amendment's recorded tables replaced all of a host's datasets.

**Fix:** A host keeps held-out data that is new to the run. If it brings some that the run has recorded, each step has
what was recorded for it, so that hosts with older configs follow an amendment. `amend` now takes a change of the
held-out files alone, since a restart can't go back to recorded ones.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** None.
