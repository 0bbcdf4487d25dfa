# The harness ignored a model's `min_p`, and its template's file

**Found by:** the clients' tester, a model, by reading.

**How it showed:** A task that samples did so without the model's `min_p`. With `--cache_requests`, chats rendered by an earlier `chat_template.jinja` were used again.

**Cause:** Only options that change a greedy answer were refused. The tokenizer's fingerprint had only the JSON settings.

**Fix:** Options that change only a sample are refused for a task that samples. The fingerprint has the templates.

**Review:** A model reviewer found that samples also lacked transformers' default `top_k` of 50, and that more options were ignored (`harness_samples_without_the_default_top_k`). The list now has each option of transformers 5.27 that changes an answer without beams. Unknown keys pass, since published files have their own.

**Test:** `test_a_models_min_p_is_refused_only_for_a_task_that_samples` and the next, in `tests/test_harness.py`.
