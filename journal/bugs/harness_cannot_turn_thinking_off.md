# `enable_thinking` ended in a TypeError

**Found by:** a model that tested as a researcher (`researcher/harness_cannot_turn_thinking_off`).

**How it showed:** Qwen3 couldn't be evaluated without thinking.

**Cause:** The class gave its template no variables.

**Fix:** It passes that one on.

**Test:** `test_a_template_gets_its_variable_and_a_fixed_date` in `tests/test_harness.py`.
