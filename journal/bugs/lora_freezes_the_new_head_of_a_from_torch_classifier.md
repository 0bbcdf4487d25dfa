# LoRA froze the new head of a classifier that came through `from_torch`

**Found by:** the model tester of models (`models/lora_freezes_the_new_head_of_a_from_torch_classifier`).

**How it showed:** The head that `from_pretrained` had drawn stayed at random, and the adapter lacked it, with no message.

**Cause:** Only `pretrained` knew which tensors the base lacks.

**Fix:** transformers marks each parameter that it loads. In a model that doesn't generate, those of the head and the pooler
without that mark count as new. Other unmarked ones may have been loaded in another way, so a head in a module of the user's
own still needs `lora.train`. The first fix missed a classifier that is wrapped or copied
(`lora_freezes_the_drawn_head_of_a_wrapped_classifier`). A deep copy loses the marks, so its head is new if its
config names another class.

**Test:** The two on a drawn head in `tests/models/pytorch/test_freezing_across_jobs.py`.

**Cost:** New runs of such scripts train the head. Stored runs and their forks don't.
