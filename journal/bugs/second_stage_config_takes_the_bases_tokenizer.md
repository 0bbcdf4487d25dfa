# A second stage's config took the base's tokenizer

**Found by:** a model that tested the clients (`second_stage_config_takes_the_bases_tokenizer`).

**How it showed:** With `pretrained` and `weights`, added tokens were lost, and the loss went from 0.015 to 7.2.

**Cause:** The base's tokenizer was filled into `[data]` before the weights were opened, and then passed for the user's choice.

**Fix:** A new run takes the weights' tokenizer, and a stored run the one that it recorded.

**Test:** `test_a_config_takes_the_tokenizer_of_its_weights_and_not_of_their_base` in `tests/job/test_lineage.py`.
