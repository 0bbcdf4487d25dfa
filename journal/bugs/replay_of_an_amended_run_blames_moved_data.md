# True copies of an amended run's data were said to differ

**Found by:** a model that tested the operator's tools (`operator/replay_of_an_amended_run_blames_moved_data`).

**How it showed:** No command line replayed the whole run from another folder, and each ended with code 4.

**Cause:** One list of files was applied to every amendment's table.

**Fix:** [One finder](../finding-inputs.md) matches named files to recorded ones by their samples and names, and then
checks the fingerprint. Data that is missing is refused with code 2.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** None.
