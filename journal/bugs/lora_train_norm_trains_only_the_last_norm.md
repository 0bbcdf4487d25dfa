# The guide's `train = ["norm"]` trained one norm of five

**Found by:** a model that tested as a researcher (`researcher/lora_train_norm_trains_only_the_last_norm`).

**How it showed:** Only the final norm changed.

**Cause:** Patterns match whole parts of a name, and the guide said "the ends of layers' names".

**Fix:** The guide was wrong, and now gives `*norm`. Matching any suffix would have changed what existing configs train,
a frozen job among them, and left no way to name the last norm alone. So the script still shows one norm for `norm`.

**Test:** `test_a_pattern_matches_whole_parts_of_a_name` in `tests/models/test_lora_tracing.py`, which pins the rule.

**Cost:** none.
