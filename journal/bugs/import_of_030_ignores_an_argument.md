# An import of 0.3.0 can still drop a field that its training lacked

**Found by** a second model tester of the fixes to data: `import_of_030_with_a_window_ignores_the_mask`.

**How it showed.** With a sliding window that the module wrote itself, `predict` ignored an `attention_mask`.

**Cause.** Such a run recorded neither the arguments of `forward` nor its data's unread fields. [The fix](wrapped_transformer_ignores_padding_in_inference.md) checks only an `attention_mask` beside plain attention.

**Fix.** **Open.** A wider check was tried, and undone: it refused a module that masks its own padding, on the run's own held-out set. The stored graph doesn't show whether `forward` would have read a field.

**Test.** The last of `tests/inference/test_unread_masks.py`, an expected failure.

**Cost.** None.
