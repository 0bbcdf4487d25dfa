"""Writes into the exported graph where autograd is off, which torch.export only partly records."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch
import torch.utils.checkpoint
from torch.nn import functional
from torch.utils._pytree import tree_map_only

# These read their parameters as they are stored, so it is their results that are detached.
_LAYERS = (functional.linear, functional.embedding, functional.layer_norm, torch.addmm)


def call(function: Any, args: Any, kwargs: dict[str, Any]) -> Any:
    """Calls a function of PyTorch. If autograd is off, in whatever way, on detached tensors."""
    if torch.is_grad_enabled() and not torch.is_inference_mode_enabled():
        return function(*args, **kwargs)
    if function in _LAYERS:
        return function(*args, **kwargs).detach().clone()
    if getattr(function, "__name__", "") in ("__get__", "__set__"):
        attribute = function(*args, **kwargs)
        return attribute.detach() if isinstance(attribute, torch.Tensor) else attribute
    originals = {}

    def detached(x: Any) -> Any:
        alias = x.detach() if x.requires_grad else x
        originals[id(alias)] = x
        return alias

    args, kwargs = tree_map_only(torch.Tensor, detached, (args, kwargs))
    result = function(*args, **kwargs)
    # What returns its own argument, as `float` does for a float, leaves it its gradient.
    return tree_map_only(torch.Tensor, lambda x: originals.get(id(x), x), result)


@contextmanager
def without_checkpoints() -> Iterator[None]:
    """Reentrant activation checkpointing runs under no_grad, yet has the plain call's gradient."""
    checkpoint = torch.utils.checkpoint.CheckpointFunction
    checkpoint.apply = staticmethod(lambda function, _, *args: function(*args))
    try:
        yield
    finally:
        del checkpoint.apply
