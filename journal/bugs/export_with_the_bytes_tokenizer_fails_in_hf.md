# The harness's `hf` class fails on an export with `bytes` (open)

**Found by:** a model that tested as a researcher (`researcher/export_with_the_bytes_tokenizer_fails_in_hf`).

**How it showed:** It ended in a TypeError.

**Cause:** That tokenizer has no start or end token.

**Fix:** The export says to pass `prefix_token_id=10`. Naming the line feed as `bos_token` was tried in three forms, and each made transformers drop all line feeds from decoded answers. `bos_token_id` alone is ignored. Eight more forms did the same: as `<0x0A>` or as itself, with `special = false` in either place, or with `split_special_tokens`. Any other byte as the start token would end the TypeError, but give other log-likelihoods than training's line feed, in silence.

Five forms with a second name for id 10 dropped the line feeds too. One form worked with tokenizers 0.23: a special token that the normalizer turns into a line feed. With 0.22 and transformers 4.57 it loses every line feed in silence, which is worse than the TypeError. So it stays open.

**Test:** `test_an_export_with_bytes_says_how_to_evaluate_it` in `tests/test_harness.py`.
