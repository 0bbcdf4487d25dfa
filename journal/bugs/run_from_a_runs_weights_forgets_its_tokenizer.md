# A run from another run's weights had no tokenizer

**Found by:** a model that tested as a researcher (`researcher/run_from_a_runs_weights_forgets_its_tokenizer`).

**How it showed:** GRPO after fine-tuning sampled past the end token, and trained on what followed.

**Cause:** `weights=PATH` kept only the arrays.

**Fix:** A run records the tokenizer and context length that come with its weights: see [lineage](../lineage.md). `generate` also refuses to go on without end tokens if the run's tokenizer has been lost.

**Test:** `test_the_tokenizer_and_the_context_length_come_with_the_weights` in `tests/job/test_lineage.py`.
