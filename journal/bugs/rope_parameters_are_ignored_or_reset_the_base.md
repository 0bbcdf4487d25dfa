# An import's `rope_parameters` are ignored, or reset its base

**Found by:** the tester of the models' fixes. 0.5.0 has it too.

**How it showed:** `rope_parameters = {rope_type = "linear", factor = 3}` does nothing to Gemma 3, and silently takes OLMo 2's `rope_theta` from 500,000 to 10,000.

**Cause:** The user's table replaces the published one, and transformers fills in its defaults. Gemma 3 reads only a table for each type of layer.

**Fix:** None yet. Until then, give the whole table.

**Test:** `test_rope_parameters_without_a_base_keep_the_published_one`.
