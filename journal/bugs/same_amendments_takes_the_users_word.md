# `recover --same-amendments` takes the user's word

**Found by:** a model that read the code (K28).

**How it showed:** If the statement is false, the run goes on without the amendment.

**Cause:** A checkpoint of 0.3.0 or earlier doesn't say which it has.

**Fix:** `recover` computes the steps from the log's last whole checkpoint, with the log's amendments, and takes the checkpoint only if they give its digest. If it can't compute them, it refuses, and advises a fork of the folder.

**Test:** `tests/store/test_recover.py`: `test_a_false_statement_is_refused_before_the_log_is_changed`.

**Cost:** A replay of those steps on one machine, and their data must be where the run recorded it.
