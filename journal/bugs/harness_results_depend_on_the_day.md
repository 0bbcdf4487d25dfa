# Scores depended on the day

**Found by:** a model that tested as a researcher (`researcher/harness_results_depend_on_the_day`).

**How it showed:** A template wrote the local date.

**Cause:** `strftime_now` read the clock.

**Fix:** Inference gives templates one fixed date.

**Test:** `test_a_template_gets_its_variable_and_a_fixed_date` in `tests/test_harness.py`.

**Cost:** With such a template, the prompt differs from that of the `hf` class, which has today's date.
