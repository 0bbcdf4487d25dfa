# A rewind of an older log was undone if `checkpoints/` was a link

**Found by:** a model tester of backups and upgrades (`rewind_of_an_older_log_is_ignored_with_linked_checkpoints`). No release had it.

**How it showed:** The run's folder was restored, with its link. After `rewind --to 0`, the next start took up the checkpoint of step 200.

**Cause:** Only marks kept a take-up from the generations that the log lacks, and a rewind marks no checkpoint that may be another run's.

**Fix:** The rewind's entry has the highest generation of any folder, and only later ones are taken up.

**Test:** `tests/store/test_catching_up.py`: `test_a_rewind_holds_though_it_can_mark_no_linked_checkpoint`.

**Cost:** A key, `outdates`.
