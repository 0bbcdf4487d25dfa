# An import trusted `state_dict` and plain attributes

**Found by:** a model that tested the connectors (`connectors/import_trusts_state_dict_and_plain_attributes`).

**How it showed:** `self.w = layer.weight.detach()` stayed at its first value, a hook of `state_dict` changed the starting
weights, and `checkpoint_wrapper` was refused with advice that didn't help.

**Cause:** Only parameters and buffers were searched for shared memory. The weights came from `state_dict`, and the check
from the parameters.

**Fix:** The check refuses a constant of the export that shares memory with a weight that trains. A new run is refused if
`state_dict` has other values for a parameter that it reads, and the refusal for other names says why.

**Test:** `tests/models/pytorch/test_own_tensors.py`.

**Cost:** none.
