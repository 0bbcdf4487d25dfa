"""The copy of a module's weights that `from_torch` makes."""

import sys
from collections.abc import Mapping
from typing import Any

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.errors import Refused
from samebits.models.arrays import FromArrays, as_array
from samebits.models.lazy_arrays import LazyArray, lazy_values, unread_state
from samebits.models.pytorch.transformers_models import (
    drawn_heads,
)


def weights_of(module: Any, aliases: Mapping[str, str]) -> FromArrays:
    weights = FromArrays(state := unread_state(module), aliases)
    weights.new_tensors = drawn_heads(module)
    for name, parameter in module.named_parameters():
        if name in state and not _same_values(state[name], parameter):
            weights.absent[name] = (
                f"The module's state_dict has other values for {name} than the parameter has. "
                "Remove the hook that changes them while you import it."
            )
    return weights


def require_unchanged(module: Any, copied: Mapping[str, Array | LazyArray]) -> None:
    """Refuses a module whose values are no longer those that were `copied`."""
    for name, value in unread_state(module).items():
        if name in copied and _has_changed(value, copied[name]):
            raise Refused(
                f"The module's {name} has changed since from_torch copied the weights, so it "
                "isn't clear which values to start from. Call from_torch after the change. "
                "For the earlier values, give Job a copy of the state_dict as weights."
            )


def _same_values(saved: Any, parameter: Any) -> bool:
    if (unread := lazy_values(saved)) and unread == lazy_values(parameter):
        return True
    if hasattr(saved, "is_set_to") and not saved.is_sparse and saved.is_set_to(parameter):
        return True
    return np.array_equal(as_array(saved), as_array(parameter), equal_nan=True)


def _has_changed(value: Any, copied: Array | LazyArray) -> bool:
    """A cast to another type is no change."""
    if not hasattr(value, "new_tensor") or value.is_meta:
        return False
    if isinstance(copied, LazyArray) and copied == lazy_values(value):
        return False
    dense = value.to_dense()
    before = sys.modules["torch"].from_numpy(np.asarray(copied)).to(dense)
    return not (before.equal(dense) or _same_values(before, value))  # which takes NaN as equal
