# A GPT-2 without its prefix was refused as `weights`

**Found by:** a model that tested models (`models/published_gpt2_is_refused_as_starting_weights`).

**How it showed:** The same folder worked as `pretrained`.

**Cause:** Only the reader of published models added `transformer.`.

**Fix:** The names without a head are one more naming under which a network is looked for.

**Test:** `test_a_gpt2_that_was_saved_without_its_head` in `tests/models/pytorch/test_given_weights.py`.
