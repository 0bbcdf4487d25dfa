# A replay passed a tokenizer and a parent that don't exist

**Found by:** a model that tested the operator's tools (`operator/replay_passes_a_tokenizer_that_does_not_exist`).

**How it showed:** On token files, any `data.tokenizer` gave "equal". So did any `--parent` for a run that is no fork.

**Cause:** Nothing read them.

**Fix:** Both are refused for a run that is no fork. A fork may need them on its way round a damaged checkpoint.

**Test:** `tests/audit/test_nothing_compared.py`.

**Cost:** None.
