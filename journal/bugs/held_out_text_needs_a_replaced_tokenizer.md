# Held-out text needs a tokenizer that was replaced

**Found by:** a model tester of the last fixes to held-out data. The test is its script.

**How it showed:** A restart brought other held-out text, an amendment moved `data.tokenizer`, and the old folder was deleted. `eval` and a start with no config were refused.

**Cause:** The record of those files has the tokenizer's old path.

**Open,** with no fix tried. One start that names both mends the run.

**Test:** `tests/audit/test_moved_tokenizer.py`, whose second case is expected to fail.
