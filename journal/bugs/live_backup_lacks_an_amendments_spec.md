# A live backup may lack an amendment's spec

**Found by:** a model, in the check of promises under faults, with `history/live_backup_lacks_an_amendments_spec`.

**How it showed:** A tool copied `specs/`, the run was amended, and the tool then copied `log/`. The backup had whole checkpoints, but ended with code 3 for the missing spec.

**Cause:** The amendment's entry names a spec that the copy lacks, and nothing makes it again. A tool that goes in name order takes the log first, and is safe.

**Fix:** **Open.** None has been tried yet. A rewind to before the amendment and `amend --withdraw` get past it, but the message doesn't say so.

**Test:** `tests/store/test_backup_order.py`.
