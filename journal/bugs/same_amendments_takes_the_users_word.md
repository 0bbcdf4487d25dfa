# `recover --same-amendments` takes the user's word

**Found by:** a model that read the code (K28).

**How it showed:** If the statement is false, the run goes on without the amendment.

**Cause:** A checkpoint of 0.3.0 or earlier doesn't say which it has.

**Fix:** `recover` computes the steps from the log's last whole checkpoint, with the log's amendments, and takes the checkpoint only if they give its digest. If it can't compute them, it refuses, and advises a fork of the folder.
The first version had no way to be given a script's data, as the tester of the operator's tools found. It now takes its inputs as `replay` does.

**Test:** `tests/store/test_recover.py`: `test_a_false_statement_is_refused_before_the_log_is_changed`.

**Cost:** A replay of those steps on one machine, with their data.
