# Five families no longer generated past their training rows

**Found by:** a model that tested the fixes to models, as a lead with no script.

**How it showed:** `gpt_neox`, `phi`, `stablelm`, `nemotron` and `persimmon` gave PyTorch's logits past their rows in 0.3.0,
and were then limited to them.

**Cause:** The list of families came from default configs. By default these turn only a part of each head, keep a table of
positions, and stopped at their rows in 0.3.0 too. They went further only with a share of 1.

**Fix:** They are in the list, and a table still sets its own limit. A sweep of transformers' other causal families with the
list lifted found three more that agree: `moshi` and `modernbert-decoder`, whose windows are known to differ, and `gpt-sw3`,
which is GPT-2 under another name and stays out.

**Test:** `tests/inference/test_trained_function.py`.

**Cost:** none.
