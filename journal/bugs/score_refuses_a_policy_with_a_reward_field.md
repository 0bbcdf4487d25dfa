# `score` refused a policy with a reward

**Found by:** a model that tested as a researcher (`researcher/score_refuses_a_policy_with_a_reward_field`).

**How it showed:** `generate` worked on it.

**Cause:** Every field had to be one of four.

**Fix:** Other fields don't matter unless the logits or the targets read them.

**Test:** `test_a_policy_with_other_fields_scores_a_sample_that_is_longer_than_its_rows` in `tests/inference/test_policies.py`.
