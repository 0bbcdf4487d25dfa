# A `mask` of numbers was refused in `torch.export`'s words

**Found by:** a model tester of the fixes to models, as a lead with no script.

**How it showed:** A transformers model on `inputs` and `targets` gave "expected predicate to be bool", after a traceback.

**Cause:** Our own wrapper inverted the mask, whatever its type.

**Fix:** It is refused by name, as for a built-in model. Its numbers might be meant as weights.

**Test:** `test_a_mask_of_numbers_is_refused_by_name` in `tests/models/pytorch/test_on_tokens.py`.

**Cost:** None.
