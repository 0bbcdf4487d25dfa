# The harness ignored YaRN's context length

**Found by:** a model that tested as a researcher (`researcher/harness_ignores_a_runs_longer_context`).

**How it showed:** It cut questions at 64 tokens, in silence, where the export has 256.

**Cause:** It had a rule of its own.

**Fix:** It uses the export's rule, and warns when it cuts.

**Test:** `test_a_question_is_as_long_as_the_export_says` in `tests/test_harness.py`.
