# A recheck was given up for good

**Found by:** a model tester of verdicts (also K16), with the script `recheck_is_given_up_for_good_while_a_file_is_away`.

**How it showed:** A sound run stayed unproven after its damaged file was restored.

**Cause:** Giving up was logged as an agreement.

**Fix:** Only the leader remembers it, so each start tries again. A recheck may start from a checkpoint that was set aside, if it has the log's digest. A job still trains on meanwhile, unproven, as the guide promises.

**Test:** `test_a_recheck_that_was_impossible_is_done_once_its_file_is_back` in `tests/audit/test_lasting_verdicts.py`, and `tests/frozen/test_open_evidence.py`.

**Cost:** Each new leader spends a few generations on a recheck whose data is gone.
