# `--trust_remote_code` ended in a TypeError

**Found by:** a model that tested as a researcher (`researcher/harness_crashes_on_its_trust_remote_code_option`).

**How it showed:** So did `dtype`.

**Cause:** The class didn't take them.

**Fix:** It takes both, and refuses unknown arguments in words.

**Test:** `test_the_usual_arguments_are_taken_or_refused_in_words` in `tests/test_harness.py`.
