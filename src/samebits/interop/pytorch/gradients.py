"""Writes into the exported graph where autograd is off, which torch.export only partly records."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch
import torch.utils.checkpoint
from torch.nn import functional
from torch.utils._pytree import tree_leaves, tree_map_only

from samebits.interop.pytorch.experts_hook import expert_linear

# These read their parameters as they are stored, so it is their results that are detached.
_LAYERS = (
    functional.linear,
    functional.embedding,
    functional.layer_norm,
    torch.addmm,
    expert_linear,
)


class Learning:
    """The tensors that have a gradient. If the module is `adapted`, also those that may get one.

    Its frozen parameters stay frozen meanwhile, since its code may ask.
    """

    def __init__(self, adapted: bool) -> None:
        self._adapted = adapted
        self._results: dict[int, Any] = {}  # of frozen parameters, by id()

    def __contains__(self, x: Any) -> bool:
        frozen = self._adapted and isinstance(x, torch.nn.Parameter)
        return bool(x.requires_grad or frozen or self._is_result(x))

    def _is_result(self, x: Any) -> bool:
        return self._adapted and (id(x) in self._results or id(x._base) in self._results)

    def call(self, function: Any, args: Any, kwargs: dict[str, Any]) -> Any:
        """Calls a function of PyTorch as with autograd on."""
        if function == torch.Tensor.requires_grad.__get__ and self._is_result(args[0]):
            return True
        result, name = function(*args, **kwargs), getattr(function, "__name__", "")
        follows = self._adapted and name != "detach" and not name.endswith("_like")
        if follows and any(x in self for x in _floats((args, kwargs))):
            made = _floats(args[0] if name == "__setitem__" else result)
            # What is written into a view reaches its base.
            bases = [x._base for x in made if x._base is not None and x._base not in self]
            self._results |= {id(x): x for x in (*made, *bases)}
        return result


def _floats(values: Any) -> list[Any]:
    with torch._C.DisableTorchFunction():
        return [x for x in tree_leaves(values) if torch.is_tensor(x) and x.is_floating_point()]


def call(function: Any, args: Any, kwargs: dict[str, Any], learning: Learning) -> Any:
    """Calls a function of PyTorch. If autograd is off, in whatever way, on detached tensors."""
    if torch.is_grad_enabled() and not torch.is_inference_mode_enabled():
        return learning.call(function, args, kwargs)
    if function in _LAYERS:
        return function(*args, **kwargs).detach().clone()
    if getattr(function, "__name__", "") in ("__get__", "__set__"):
        attribute = function(*args, **kwargs)
        return attribute.detach() if isinstance(attribute, torch.Tensor) else attribute
    originals = {}

    def detached(x: Any) -> Any:
        alias = x.detach() if x in learning else x
        originals[id(alias)] = x
        return alias

    args, kwargs = tree_map_only(torch.Tensor, detached, (args, kwargs))
    result = function(*args, **kwargs)
    # What returns its own argument, as `float` does for a float, leaves it its gradient.
    return tree_map_only(torch.Tensor, lambda x: originals.get(id(x), x), result)


def steps_back(loss: Any) -> list[str]:
    """Autograd's names for the operations that the gradient of `loss` passes."""
    names, waiting, seen = [], [loss.grad_fn], {None}
    while waiting:
        if (node := waiting.pop()) in seen:
            continue
        seen.add(node)
        names.append(type(node).__name__)
        waiting += [source for source, _ in node.next_functions]
    return names


@contextmanager
def without_checkpoints() -> Iterator[None]:
    """Reentrant activation checkpointing runs under no_grad, yet has the plain call's gradient."""
    checkpoint = torch.utils.checkpoint.CheckpointFunction
    checkpoint.apply = staticmethod(lambda function, _, *args: function(*args))
    try:
        yield
    finally:
        del checkpoint.apply
