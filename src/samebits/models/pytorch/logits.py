"""Finds the logits of a transformers model, which may return only its loss, and compares them."""

from collections.abc import Mapping
from functools import partial
from typing import Any, NamedTuple

import torch

from samebits.nn.containers import contents

_ROUNDING = 1e-5  # of the largest logit
_LAST_LAYERS = 8
_SKETCH, _SAMPLE = 16, 256  # numbers for a position's logits, and positions that are looked up


class Results(NamedTuple):
    layers: dict[str, Any]  # what its last linear layers gave, in their order
    logits: dict[str, Any]  # what it returned under names such as `logits` and `start_logits`
    returned: list[Any]  # all the tensors
    scored: list[Any]  # what a cross-entropy got, with the classes last


class _Scored(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        self.logits: list[Any] = []

    def __torch_function__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        if function is torch.nn.functional.cross_entropy and args[0].ndim > 1:
            self.logits.append(args[0].movedim(1, -1))
        return function(*args, **(kwargs or {}))


def results_of(module: Any, arguments: Mapping[str, Any]) -> Results:
    """The caller undoes the changes to the module."""
    layers: dict[str, Any] = {}

    def note(name: str, layer: Any, inputs: Any, output: Any) -> None:
        layers.setdefault(name, output.clone())
        if len(layers) > _LAST_LAYERS:
            del layers[next(iter(layers))]

    for name, part in module.named_modules():
        part.training = False
        if isinstance(part, torch.nn.Linear):
            part.register_forward_hook(partial(note, name))
    with torch.no_grad(), _Scored() as scored:
        output = module(**arguments)
    named = output.items() if isinstance(output, Mapping) else ()
    logits = {k: x for k, x in named if str(k).endswith("logits") and torch.is_tensor(x)}
    return Results(layers, logits, list(filter(torch.is_tensor, contents(output))), scored.logits)


def ends_otherwise(found: Results, wanted: Results) -> bool:
    """A head whose logits aren't returned whole is compared by its last layer, and by its loss."""
    if not wanted.logits:
        return _last_layer_differs(found, wanted, None)
    for name, y in wanted.logits.items():
        if name in found.logits and found.logits[name].shape == y.shape:
            if _differ(found.logits[name], y):
                return True
        elif _last_layer_differs(found, wanted, y.numel()) or _scores_others(found, wanted, y):
            return True
    return False


def _differ(x: Any, y: Any) -> bool:
    return bool((x.float() - y).abs().max() > _ROUNDING * y.abs().max())


def _last_layer_differs(found: Results, wanted: Results, size: int | None) -> bool:
    """Of those that both ran in one shape, and if possible with a result of this `size`."""
    pairs = [(found.layers[name], y) for name, y in wanted.layers.items() if name in found.layers]
    alike = [(x, y) for x, y in pairs if x.shape == y.shape]
    heads = [(x, y) for x, y in alike if y.numel() == size] or alike
    return bool(heads) and _differ(*heads[-1])


def _scores_others(found: Results, wanted: Results, head: Any) -> bool:
    """Whether its loss gets the head's classes, and it has the wanted logits at no position.

    It may have cut, masked or reordered the positions.
    """

    def sketches(tensors: list[Any]) -> Any:
        fitting = [x for x in tensors if x.ndim > 1 and x.shape[-1:] == head.shape[-1:]]
        return torch.cat([torch.empty(0, _SKETCH), *map(_sketch, fitting)])

    scored = sketches(found.scored)
    if not len(scored) or not head.isfinite().all():
        return False
    plain = sketches(list(wanted.logits.values()))
    tolerance = max(_ROUNDING, torch.finfo(head.dtype).eps) * head.abs().max()
    sample = torch.cat([x[:: len(x) // _SAMPLE + 1] for x in (scored, sketches(found.returned))])
    return len(plain) > 0 and not (torch.cdist(sample, plain, torch.inf) <= tolerance).any()


def _sketch(logits: Any) -> Any:
    """For each position that prefers some class. Like a softmax, it ignores a common offset."""
    classes, draws = logits.shape[-1], torch.Generator().manual_seed(0)
    rows = logits.reshape(-1, classes).float()
    rows = rows - rows[:, :1]
    directions = torch.randn(classes, _SKETCH, generator=draws, dtype=torch.float32)
    return (rows @ directions)[rows.any(1)] / classes**0.5
