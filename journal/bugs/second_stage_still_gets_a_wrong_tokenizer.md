# A second stage still got a wrong tokenizer

**Found by:** a model that tested the fixes to imports (`second_stage_still_gets_a_wrong_tokenizer`).

**How it showed:** Text had other ids if the weights were an adapter with added tokens, or a run whose tokenizer's folder had changed.

**Cause:** An adapter holds no tokenizer, and a run's hashes weren't compared.

**Fix:** Both are refused until `data.tokenizer` names one.

**Test:** `test_a_config_asks_for_a_tokenizer_that_has_changed_or_is_unknown` in `tests/job/test_lineage.py`.
