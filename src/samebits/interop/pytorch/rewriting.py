"""Writes out the calls that would lose an argument on their way into an exported graph."""

import inspect
import traceback
from collections.abc import Callable
from functools import partial
from types import FunctionType
from typing import Any

import torch
from torch.nn import functional

from samebits.errors import Refused

_RECURRENT = (torch.lstm, torch.gru, torch.rnn_tanh, torch.rnn_relu)


def as_called(function: Any, args: Any, kwargs: dict[str, Any]) -> Callable[..., Any]:
    """What a `TorchFunctionMode` must call with these arguments, in place of `function`."""
    if function in _RECURRENT and isinstance(args[3], bool) and args[5] and args[6]:
        return partial(_layer_by_layer, function)
    dropped = _dropped(function, args, kwargs)
    if function is functional.l1_loss and "weight" in dropped:
        return partial(_weighted_l1_loss, dropped["weight"])
    if dropped:
        raise Refused(
            f"PyTorch hides the argument `{min(dropped)}` of {function.__name__} from its export. "
            "Write it with other operations."
        )
    return function  # type: ignore[no-any-return]


def _dropped(function: Any, args: Any, kwargs: dict[str, Any]) -> dict[str, Any]:
    """The arguments that a function of PyTorch was given, and didn't hand on to the mode."""
    if not isinstance(function, FunctionType):
        return {}
    code = function.__code__
    missing = set(code.co_varnames[len(args) : code.co_argcount]).difference(kwargs)
    if not missing:
        return {}
    declared = inspect.signature(function, follow_wrapped=False).parameters
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        if frame.f_code is code:
            given = {name: frame.f_locals[name] for name in missing}
            return {name: x for name, x in given.items() if x is not declared[name].default}
    return {}


def _weighted_l1_loss(
    weight: Any, x: Any, target: Any, size_average: Any, reduce: Any, reduction: str
) -> Any:
    if size_average is not None or reduce is not None:
        reduction = torch.nn._reduction.legacy_get_string(size_average, reduce)
    errors = functional.l1_loss(x, target, reduction="none") * weight
    if reduction == "none":
        return errors
    return errors.sum() if reduction == "sum" else errors.sum() / weight.sum()


def _layer_by_layer(
    function: Any,
    x: Any,
    start: Any,
    weights: list[Any],
    biased: bool,
    layers: int,
    rate: float,
    training: bool,
    bidirectional: bool,
    batch_first: bool,
) -> tuple[Any, ...]:
    """PyTorch's own definition of these in other operations has no dropout between the layers."""
    states = start if function is torch.lstm else [start]
    directions, count, ends = 1 + bidirectional, len(weights) // layers, []
    for layer in range(layers):
        x = functional.dropout(x, rate) if layer else x
        first = [each[layer * directions : (layer + 1) * directions] for each in states]
        own = weights[layer * count : (layer + 1) * count]
        # Later layers get time first, as inside PyTorch, and so are split as without dropout.
        turned = batch_first and not layer
        settings = biased, 1, 0.0, training, bidirectional, turned
        x, *end = function(x, first if function is torch.lstm else first[0], own, *settings)
        x = x.transpose(0, 1) if turned else x
        ends.append(end)
    x = x.transpose(0, 1) if batch_first else x
    return x, *(torch.cat(each) for each in zip(*ends, strict=True))
