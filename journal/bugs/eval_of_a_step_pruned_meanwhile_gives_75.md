# The audit guide left out a code 75

**Found by:** the model that checked the promises under faults (`eval_of_a_step_pruned_meanwhile_gives_75`).

**How it showed:** `eval --step` gave code 75 when its checkpoint was pruned as it read. The guide said only that it is refused.

**Cause:** Ranks that lose their checkpoint give 75 on purpose. The next try is refused, with the steps that are left.

**Fix:** The guide says so. No code changed, so there is no new test and no cost.
