# A damaged rewind's entry let a fork take a disputed checkpoint

**Found by:** a model tester of the operator's tools, with the script `one_damaged_rewind_entry_lets_fork_launder_a_wrong_checkpoint`.

**How it showed:** After `recover` had skipped that entry, `fork --step` took the wrong checkpoint, and the fork verified.

**Cause:** The state of the rewind that stands in for a gap still listed the later checkpoints. That read as if the run had reached their digests again.

**Fix:** It lists only those up to its step.

**Test:** `test_nor_does_losing_that_rewinds_entry` in `tests/audit/test_lasting_verdicts.py`.
