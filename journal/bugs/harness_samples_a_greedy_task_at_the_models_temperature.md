# The harness sampled a greedy task

**Found by:** a model that tested the clients (`harness_samples_a_greedy_task_at_the_models_temperature`).

**How it showed:** A task with only `until` got other answers for each seed, if the model ships a temperature. No release had this.

**Cause:** Since the fix for `repetition_penalty`, the model's options fill in the task's, and nothing read `do_sample`.

**Fix:** Without `do_sample` the temperature is 0.

**Test:** `test_a_models_temperature_makes_no_greedy_task_sample` in `tests/test_harness.py`.
