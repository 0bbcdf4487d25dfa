# A policy sampled at its temperature's square

**Found by:** a model that tested as a researcher (`researcher/policy_with_a_temperature_samples_at_its_square`).

**How it showed:** The loss divided the logits by 0.5, and `generate` did so again.

**Cause:** Whatever entered the cross-entropy was taken for the logits.

**Fix:** Unmarked logits that are scaled outside their language model must be named.

**Test:** `test_logits_that_a_loss_has_scaled_must_be_named` in `tests/inference/test_policies.py`.
