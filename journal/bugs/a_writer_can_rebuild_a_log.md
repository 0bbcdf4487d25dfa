# A writer can rebuild a run's log

**Found by:** the project's own list of known issues (K74).

**How it showed:** `verify` passes a log that was cut or rebuilt, unless it gets an earlier head. A receipt can be made up, and so can a result in a replay's scratch store.

**Cause:** The store is all that a reader has.

**Fix:** None is possible from the store. A writer can put back every file as it was at an earlier time, or put another sound run in its place. Those bytes are a true run's, so any check that fails them fails that run too.
Only a fact from elsewhere tells them apart, and `--head` takes that. A made-up step doesn't survive a `replay`.

A signature would need a key that the run's writers lack and its auditors trust. Hosts hold nothing but the right to write, so whoever can forge a log or a receipt could sign it too.
An auditor's own replay, in a scratch store of their own, needs no trust in anyone.

**Test:** `tests/audit/test_verify.py`: `test_a_kept_head_finds_an_edited_or_shortened_log_but_allows_a_longer_one`, and `tests/audit/test_receipts.py`: `test_a_sample_finds_a_forged_step_only_in_its_stretches`.

**Cost:** None.
