# A module's branch for uint8 was skipped

**Found by:** a model tester of PyTorch's idioms (`branch_on_uint8_input_is_skipped`).

**How it showed:** `if x.dtype == torch.uint8: x = x / 255` was left out in silence, so the module trained on 0 to 255.

**Cause:** The capture and the check both give integers as int64. A dataset doesn't keep their first type.

**Fix:** If a function of the user's names a small integer type, the check runs once with it told that a tensor has it, where its values fit.
The job is refused if the results differ.

**Test:** The last three of `tests/models/pytorch/test_unseen.py`.

**Cost:** Such a module is refused also if its data had 64 bits and small values. The function that asks must reach the type or its name through
the variables, attributes and functions that it names, or use `iinfo`. That refused a mere test for int64
(`test_for_long_labels_is_refused_beside_an_unrelated_int8`), so the results must differ from those for an unnamed type too. That was uint32 at first, which code may name (`branch_on_unsigned_types_is_skipped_again`).
The first fix read only that line's text, which a model tester found too narrow. The second refused `arange(dtype=x.dtype)` beside a
uint8 mask, so neither pass makes a tensor of the small type.
