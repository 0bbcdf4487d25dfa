# A restore didn't use a voided checkpoint whose digest the log had again

**Found by:** a model that tested backups, as a lead with no script.

**How it showed:** A run was rewound and trained on. A backup with the later log and the earlier checkpoints gave code 3, though one of them
was whole and right.

**Cause:** Only a checkpoint that the log didn't list could be revived.

**Fix:** One that a user's rewind voided is a spare too, if it has its step's digest. Reviving it takes it out of `voided`, and the sweep
removes its mark.

**Test:** `tests/store/test_mixed_copies.py`: `test_a_voided_checkpoint_serves_once_the_log_has_its_digest`.

**Cost:** None.
