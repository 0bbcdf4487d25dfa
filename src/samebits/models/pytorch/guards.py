"""Refuses what a captured graph can't hold, and what comparing one step could miss."""

import zlib
from collections.abc import Callable, Mapping
from itertools import count, islice, pairwise
from types import ModuleType
from typing import Any

import numpy as np
import torch

from samebits.errors import Refused
from samebits.graph.ops.base import require
from samebits.models.pytorch.calls import MIXES_ROWS
from samebits.nn import ambient

HOOK = "A hook on gradients can't be captured. Write it with detach, as in `2 * x.detach() - x`."
_HOOKS = ("_backward_hooks", "_backward_pre_hooks", "_post_accumulate_grad_hooks")
_ITEMS_READ = 1000  # of a container, besides its length


def require_capturable(module: Any) -> None:
    for name, part in module.named_modules():
        if isinstance(part, torch.nn.modules.batchnorm._BatchNorm) and part.training:
            raise Refused(
                f"Can't import {name}, a {type(part).__name__}. {MIXES_ROWS} Use LayerNorm or "
                "GroupNorm, or call its eval() to keep its running statistics fixed."
            )
    for name, part in (*module.named_modules(), *module.named_parameters()):
        hooked = any(getattr(part, kind, None) for kind in _HOOKS)
        require(not hooked, f"{name or 'The module'} has a backward hook. {HOOK}")
    hooked = any(getattr(torch.nn.modules.module, f"_global{kind}", None) for kind in _HOOKS)
    require(not hooked, f"A backward hook is registered for all modules. {HOOK}")
    _require_own_memory(module)


def _require_own_memory(module: Any) -> None:
    tensors = dict(module.named_parameters()) | dict(module.named_buffers())
    spans = []
    for name, x in tensors.items():
        if x.numel() and x.layout is torch.strided:
            last = sum((size - 1) * step for size, step in zip(x.shape, x.stride(), strict=True))
            spans.append((x.data_ptr(), x.data_ptr() + (last + 1) * x.element_size(), name))
    for (_, end, first), (start, _, second) in pairwise(sorted(spans)):
        if start < end and (tensors[first].requires_grad or tensors[second].requires_grad):
            raise Refused(
                f"{first} and {second} share memory, but would train apart. Use one Parameter for "
                "both, as in `b.weight = a.weight` or `F.linear(x, a.weight.t())`, or clone one."
            )


def _summary(value: object, depth: int) -> object:
    """Plain data that changes if the value does."""
    if isinstance(value, torch.nn.Parameter):
        return value._version
    if isinstance(value, torch.Tensor) and value.layout is torch.strided and value.is_cpu:
        dense = value.detach().clone(memory_format=torch.contiguous_format).view(-1)
        value = dense.view(torch.uint8).numpy()
    if isinstance(value, np.ndarray):
        return zlib.crc32(value.tobytes()) if value.nbytes < 1 << 26 else None
    if isinstance(value, int | float | str | np.generic | count):
        return repr(value)
    if not depth or isinstance(value, torch.nn.Module | ModuleType | type):
        return None
    if isinstance(value, Mapping):
        value = value.values()
    elif not isinstance(value, list | tuple | set):
        value = getattr(value, "__dict__", {}).values()
    return len(value), [_summary(each, depth - 1) for each in islice(value, _ITEMS_READ)]


def _state(module: Any) -> dict[str, object]:
    """The attributes and buffers of a module's parts, and the plain variables that they can see."""
    state = {
        f"The variable {name}": _summary(value, 1)
        for name, value in ambient.in_reach(module.modules())
        if isinstance(value, int | float | list | dict) and not name.startswith("_")
    }
    own = {}
    for path, part in module.named_modules(prefix=type(module).__name__):
        for name, value in (vars(part) | part._buffers | part._parameters).items():
            if name not in ("_buffers", "_parameters", "_modules"):
                own[f"{path}.{name}"] = _summary(value, 2)
    return own | state


def without_state(module: Any, forward: Callable[[], Any]) -> Any:
    """What `forward` returns. What one call changes may be a cache. If the next does, it isn't."""
    before = _state(module)
    with ambient.without_draws(module.modules()):
        result = forward()
    if (after := _state(module)) == before:
        return result
    del result
    result = forward()
    for name, value in _state(module).items():
        require(
            after.get(name) == value,
            f"{name} changes each time that forward runs. But forward is captured once, so every "
            "step would see its first value. Put what depends on the step in the dataset, and "
            "return what you log as metrics.",
        )
    return result
