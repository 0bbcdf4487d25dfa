# An amendment that no checkpoint had followed was lost with its entry

**Found by:** a model that read the code (K7).

**How it showed:** After a restore or `--skip-damaged`, the run went on without it, or with one that it had withdrawn (`skipped_withdrawal_revives_its_amendment_in_silence`).

**Cause:** The entry was its only record.

**Fix:** It has an [intent](../intents.md), which stays until a later generation has saved.

**Test:** `tests/store/test_restored_amendments.py`: `test_one_that_no_checkpoint_has_followed_comes_back`.

**Cost:** A few requests for each `amend`, and a listing in each sweep of an amended or rewound run.
