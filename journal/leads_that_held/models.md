# Leads about models that were no bugs

- `scatter` with repeated indices has other gradients than PyTorch. Ours matched finite differences to 2e-8, and PyTorch's was off by 2e-4: its documentation calls that gradient incorrect.
- A scale that depends on the row's length generates with its value for the training rows. That is the function that was trained: the logits matched the module's on a whole row to 1e-7, and differed by 0.07 from those on a shorter one. transformers' `dynamic` and `longrope` scalings, which switch at a length, were refused at the import for `llama`, `gpt_neox` and `olmo2`.
