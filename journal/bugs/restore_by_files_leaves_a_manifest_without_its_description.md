# A restore by files can leave a manifest without its description

**Found by:** `history/restore_by_files_confirms_saves_past_a_hole`, in one run on crowded cores. It passed six more.

**How it showed:** The hosts ended with 75, and the log had no hole. The next start gave 3: the log "may lack an amendment that the checkpoint of step 400 has".

**Cause:** The run was gone, so this is from the message, which a test reproduces. The restore listed a live save's `run.json` before its manifest was written, and so deleted only the first.
A start then can't tell which amendments that checkpoint knew of.

**Fix:** A manifest has the hash of all amendments that the run knew of at that save. A start goes on if its log has the same ones.

**Test:** `tests/store/test_open_limits.py`: `test_a_restore_by_files_that_listed_a_save_before_its_manifest_resumes`.

**Cost:** None.
