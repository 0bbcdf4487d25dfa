"""A step's named numbers. Rows and blocks are added exactly, so no layout can change them."""

import math
import re
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.graph.graph import Graph
from samebits.optim import clipping
from samebits.optim.clipping import UNITS, add_squares

Metrics = dict[str, float | None]  # None where a number is not finite, or is a mean of nothing
_NORMS = ("grad_norm", "weight_norm")
_BUSIEST = "busiest_expert"


class Total(NamedTuple):
    """Some rows' sum in units of 2^-149, or None if not finite; and how many elements count."""

    units: int | None = 0
    targets: int = 0

    @property
    def mean(self) -> float:
        return self.over(self.targets)

    def over(self, divisor: float) -> float:
        """A float32. It is NaN if a row's sum was not finite, or if nothing counts."""
        if self.units is None or not divisor:
            return math.nan
        return float(np.float32(self.units / (UNITS * divisor)))


Sums = dict[str, Total]


def of_rows(sums: Array, counts: Array) -> Total:
    units = add_squares(int(x * UNITS) if math.isfinite(x) else None for x in sums.tolist())
    return Total(units, int(counts.astype(np.int64).sum()))


def add(parts: Iterable[Total]) -> Total:
    parts = list(parts)
    return Total(add_squares(part.units for part in parts), sum(part.targets for part in parts))


def add_by_name(parts: Iterable[tuple[str, Total]]) -> Sums:
    sums: Sums = {}
    for name, part in parts:
        sums[name] = add([sums.get(name, Total()), part])
    return sums


def of_pass(reported: Iterable[tuple[str, Array]]) -> list[tuple[str, Total]]:
    """A pass's totals, from its metric nodes' values, which have each row's sum and count."""
    return [(f"train/{name}", of_rows(*rows.reshape(-1, 2).T)) for name, rows in reported]


def divisor(graph: Graph, sums: Mapping[str, Total], targets: int, prefix: str = "train/") -> float:
    """What the summed loss is divided by: the count of targets, or the sum of its weights."""
    for each in graph.metrics:
        if each.floor is not None:
            return _weight(sums.get(prefix + each.name, Total()), each.floor)
    return targets


def has_weight(graph: Graph, sums: Mapping[str, Total], targets: int) -> bool:
    """Whether the batch's own weight is the `divisor`, and not only what keeps that from zero."""
    for each in graph.metrics:
        if each.floor is not None:
            return each.is_unguarded(_weight(sums.get("train/" + each.name, Total()), None))
    return targets > 0


def _weight(weights: Total, least: float | None) -> float:
    total = math.nan if weights.units is None else weights.units / UNITS
    return max(total, least) if least else total


def means(graph: Graph, sums: Mapping[str, Total], prefix: str = "train/") -> dict[str, float]:
    """The model's own metrics, by their names with the `prefix` that they have in `sums`."""
    found: dict[str, float] = {}
    weights = {each.over for each in graph.metrics}
    for each in {each.name: each for each in graph.metrics if each.name not in weights}.values():
        total = sums.get(prefix + each.name, Total())
        mean = total.over(max(total.targets, each.least or 0))
        if each.over:
            mean = total.over(_weight(sums.get(prefix + each.over, Total()), each.least))
        if each.adds_to:
            mean = float(np.float32(found[prefix + each.adds_to] + mean))
        found[prefix + (each.adds_to or each.name)] = mean
    return found


def layer_of(parameter: str) -> str:
    """The item of a module list that a parameter is in, or else its module."""
    item = re.match(r"(\w+\.)*?\d+(?=\.|$)", parameter)
    return item[0] if item else parameter.rpartition(".")[0] or parameter


def of_block(parameter: str, gradient: Array, weights: Array) -> list[tuple[str, Total]]:
    """What one block adds to its layer's norms."""
    return [
        (f"{kind}/{layer_of(parameter)}", Total(clipping.squares(values)))
        for kind, values in zip(_NORMS, (gradient, weights), strict=True)
    ]


def of_loads(bias: str, counts: Array) -> tuple[str, Total]:
    """The busiest expert's routes in the whole batch, as a multiple of the mean."""
    routes = [int(count) for count in counts.flat]
    return f"{_BUSIEST}/{layer_of(bias)}", Total(max(routes) * len(routes) * UNITS, sum(routes))


def names(graph: Graph) -> list[str]:
    """All that a step may have, in the model's order."""
    layers = [layer_of(info.name) for info in graph.parameters if info.trainable]
    found = [f"train/{each.name}" for each in graph.metrics]
    found += [f"{_BUSIEST}/{layer_of(name)}" for name in graph.router_biases]
    return list(dict.fromkeys(found + [f"{kind}/{layer}" for kind in _NORMS for layer in layers]))


def of_step(graph: Graph, sums: Mapping[str, Total], targets: int) -> Metrics:
    """The whole batch's `sums` as the log has them."""
    found = {name: if_finite(mean) for name, mean in means(graph, sums).items() if name in sums}
    for name in names(graph) if sums else ():
        total, kind = sums.get(name), name.partition("/")[0]
        if total is not None and kind == _BUSIEST:
            found[name] = if_finite(total.mean)
        if total is None or kind not in _NORMS:
            continue
        if total.units is None:
            found[name] = None
        else:  # The gradient is of the mean loss, and is not clipped yet.
            by = abs(divisor(graph, sums, targets) or 1) if kind == "grad_norm" else 1
            found[name] = if_finite(float(np.float32(math.sqrt(total.units / UNITS) / by)))
    return found


def of_saturation(parameters: Iterable[str], grad_norm: float | None) -> Metrics:
    """The parameters whose integer sums were held at their cap, in a step that was finite."""
    return {} if grad_norm is None else {f"saturated/{name}": 1.0 for name in sorted(parameters)}


def of_retry(parameters: Iterable[str]) -> Metrics:
    """The parameters whose integer sums reached their cap, so that the step was computed again."""
    return {f"retried/{name}": 1.0 for name in sorted(parameters)}


def if_finite(value: float) -> float | None:
    return value if math.isfinite(value) else None
