# Outputs lost their encryption

**Found by:** a model tester, who ran the last release and this one on the same input.

**How it showed:** With `AWS_SERVER_SIDE_ENCRYPTION` set, a run was encrypted and its outputs were not.

**Cause:** obstore reads that variable, and outputs no longer go through it.

**Fix:** Each request that creates an output's object has the same headers.

**Test:** `tests/data/test_outputs.py`.

**Cost:** An output with `sse-c` is refused.
