"""Refuses what a captured graph can't hold, and what comparing one step could miss."""

from collections.abc import Mapping
from itertools import pairwise
from typing import Any

import torch

from samebits.errors import Refused
from samebits.graph.ops.base import require
from samebits.interop.pytorch.calls import MIXES_ROWS
from samebits.interop.pytorch.lazy_tensors import address

HOOK = "A hook on gradients can't be captured. Write it with detach, as in `2 * x.detach() - x`."
_HOOKS = ("_backward_hooks", "_backward_pre_hooks", "_post_accumulate_grad_hooks")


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
    require_own_memory(dict(module.named_parameters()) | dict(module.named_buffers()))


def require_own_memory(tensors: Mapping[str, Any]) -> None:
    spans = []
    for name, x in tensors.items():
        if x.numel() and x.layout is torch.strided:
            last = sum((size - 1) * step for size, step in zip(x.shape, x.stride(), strict=True))
            space, at = address(x)
            spans.append(((space, at), (space, at + (last + 1) * x.element_size()), name))
    for (_, end, first), (start, _, second) in pairwise(sorted(spans)):
        if start < end and (tensors[first].requires_grad or tensors[second].requires_grad):
            raise Refused(
                f"{first} and {second} share memory, but would train apart. Use one Parameter for "
                "both, as in `b.weight = a.weight` or `F.linear(x, a.weight.t())`, or clone one."
            )
