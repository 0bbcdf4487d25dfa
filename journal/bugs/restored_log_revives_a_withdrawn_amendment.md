# A restored log brought back a withdrawn amendment

**Found by:** a model, testing the `store` part, with `restored_log_revives_a_withdrawn_amendment`.

**How it showed:** `train` changed committed steps in silence.

**Cause:** A start asked only whether each of a checkpoint's specs was somewhere in the log.

**Fix:** The two lists must be equal, unless the log has been amended since the restore. A first version accepted any prefix of the log's, and so missed a lost `recover --step`.

**Test:** `tests/store/test_restored_amendments.py`: `test_a_withdrawal_counts_though_it_repeats_an_earlier_spec`.

**Cost:** More restores need `recover`.
