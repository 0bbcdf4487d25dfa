# A `forward` that logged was refused

**Found by:** a model that tested the fixes to tracing (`tracing/logging_in_forward_is_refused`).

**How it showed:** rich's counter and tqdm's temporary name were called the model's. No release had this.

**Cause:** [The watch](../watching-forward.md) took every third library for the user's code.

**Fix:** An installed package's globals and generators count only if one of the model's parts comes from it, or a call
into it returns something. Without that second rule a helper's counter was frozen, as a model tester found
(`models/installed_helper_with_a_counter_is_frozen`).

**Test:** `test_an_installed_packages_own_counter_and_generator_are_not_the_models` in `tests/nn/test_state.py`.

**Cost:** none.
