"""The copy of a module's weights that `from_torch` makes."""

import sys
import warnings
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.errors import Refused
from samebits.interop.pytorch.transformers_models import drawn_heads, models_in, names_by_saved_name
from samebits.models.arrays import FromArrays, as_array
from samebits.models.lazy_arrays import LazyArray, lazy_values, unread_state
from samebits.models.places import HEAD
from samebits.text import first_few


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


def by_modules_names(module: Any, weights: FromArrays) -> FromArrays:
    """`weights` as transformers reads them from a file, if more parameters then have values."""
    if not (before := _lacking(module, weights)) or len(inner := list(models_in(module))) != 1:
        return weights
    if weights.arrays().keys() <= unread_state(module).keys():
        return weights
    ((prefix, part),) = inner
    names = {saved: prefix + name for saved, name in names_by_saved_name(part).items()}
    if _lacking(module, renamed := weights.renamed(names)) < before:
        weights = renamed
    if not any(name.startswith(prefix) for name in _lacking(module, weights)):
        return weights
    arrays, own = weights.arrays(), unread_state(module)
    outside = {name: x for name, x in arrays.items() if name in own and not name.startswith(prefix)}
    inside = {name.removeprefix(prefix): x for name, x in arrays.items() if name not in outside}
    if not (loaded := _as_loaded(part, inside)):
        return weights
    converted = weights.converted(outside | {prefix + name: x for name, x in loaded.items()})
    return converted if _lacking(module, converted) < _lacking(module, weights) else weights


def _as_loaded(model: Any, arrays: Mapping[str, Array | LazyArray]) -> dict[str, Any]:
    """The tensors that `from_pretrained` makes of these, as by joining experts, and the rest."""
    from samebits.interop.pytorch.eager import ONE_AT_A_TIME
    from samebits.interop.pytorch.lazy_tensors import LazyTensor

    torch = sys.modules["torch"]
    tensors = {
        name: LazyTensor.of(x) if isinstance(x, LazyArray) else torch.from_numpy(x)
        for name, x in arrays.items()
    }
    options = {"state_dict": tensors, "dtype": torch.float32, "output_loading_info": True}
    try:
        with ONE_AT_A_TIME, torch.random.fork_rng(devices=[]):
            twin, report = type(model).from_pretrained(None, config=model.config, **options)
    except (TypeError, ValueError, RuntimeError):  # The job then says which tensors don't fit.
        return {}
    loaded = {k: x for k, x in unread_state(twin).items() if k not in report["missing_keys"]}
    return loaded | {name: arrays[name] for name in report["unexpected_keys"] if name in arrays}


def _lacking(module: Any, weights: FromArrays) -> set[str]:
    """The module's parameters that `weights` have under none of their names."""
    every = module.named_parameters(remove_duplicate=False)
    given = {id(parameter) for name, parameter in every if name in weights.arrays()}
    return {name for name, parameter in module.named_parameters() if id(parameter) not in given}


def with_modules_own(module: Any, weights: FromArrays, read: Collection[str]) -> FromArrays:
    """Adds the buffers that `weights` lack, and such parameters among those that are `read`."""
    state, given = unread_state(module), weights.arrays()
    buffers = (name for name, _ in module.named_buffers(remove_duplicate=False))
    added = [name for name in buffers if name in state and name not in given]
    missing = sorted(_lacking(module, weights).intersection(read, state))
    if not missing or len(missing) == len(read):  # Weights without any parameter are refused.
        return weights.completed({name: state[name] for name in added}) if added else weights
    if strange := sorted(given.keys() - state.keys() - {HEAD}):
        raise Refused(
            f"The weights lack {missing[0]}, and have {strange[0]}, which the module hasn't. Give "
            "each tensor its name in the module's state_dict, or leave it out."
        )
    warnings.warn(
        f"{len(missing)} parameters are missing from the weights, and start from the module's own "
        f"values: {first_few(missing, 5)}",
        stacklevel=4,
    )
    weights = weights.completed({name: state[name] for name in (*added, *missing)})
    weights.new_tensors = weights.new_tensors.union(missing)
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
