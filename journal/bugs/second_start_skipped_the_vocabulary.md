# A second start skipped the check of the vocabulary

**Found by:** a model tester.

**How it showed:** After a refused start with 300 tokens, a run with 256 accepted token 280.

**Cause:** Shared hashes were recalled by ETags alone, and the check is made while hashing.

**Fix:** Their key also has the type and the vocabulary.

**Test:** `test_a_second_start_checks_its_own_vocabulary` in `tests/data/test_unreadable.py`.

**Cost:** Such a start hashes the data again.
