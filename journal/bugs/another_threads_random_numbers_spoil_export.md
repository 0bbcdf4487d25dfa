# Another thread's random numbers spoiled an export

**Found by:** a model that tested as a researcher (`researcher/another_threads_random_numbers_spoil_export`).

**How it showed:** With a thread that drew from `random`, a Llama's export had no config, and a loaded model refused
requests.

**Cause:** Tracing compared the process's generators before and after, and blamed the model.

**Fix:** Only a generator that the code which ran can reach is watched, and built-in models run no such code. See [the
watch on forward](../watching-forward.md).

**Test:** `test_another_threads_draws_change_nothing` in `tests/nn/test_state.py`.

**Cost:** none.
