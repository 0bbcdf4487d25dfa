"""Tells an edited module from one that other libraries have captured in another way.

Only for libraries whose capture can't be repeated. Two graphs count as one module's if they hold
the same numbers and comparisons, and give the same results with their dropout on.
"""

from collections.abc import Callable, Mapping
from functools import cache
from typing import Any

import numpy as np
from msgspec.structs import replace

from samebits.arithmetic import random
from samebits.arithmetic.floats import Array
from samebits.graph.graph import Graph
from samebits.graph.nodes import Node, ParameterInfo
from samebits.graph.ops.attention import Settings
from samebits.job.comparison import difference, results_of
from samebits.nn.mending import UNMENDED_RELEASE

_TOLERANCE = 1e-3
_NOISE = 0.02  # on every weight, so that a term that starts at zero shows too
_COMPARISONS = ("less", "less_equal")


def libraries_differ(recorded: Mapping[str, Any], own: Mapping[str, Any]) -> bool:
    """Whether a run with the `recorded` sources had an import that this process can't repeat."""
    then, now = (sources.get("captured_with", {}) for sources in (recorded, own))
    changed = {name for name in then.keys() & now.keys() if then[name] != now[name]}
    return bool(changed - {"samebits"} if then.get("samebits") == UNMENDED_RELEASE else changed)


def alike(stored: Graph, own: Graph) -> bool:
    """Whether they agree in all that shows without computing, such as a clamp's bounds."""
    return _outline(stored) == _outline(own)


def _outline(graph: Graph) -> object:
    numbers = {each for node in graph.nodes for each in node.floats}
    constants = (graph.constants[node.ints[0]] for node in graph.nodes if node.op == "constant")
    numbers |= {float(array.item()) for each in constants if (array := each.array()).size == 1}
    return (
        (graph.batch, graph.precision, graph.fields, graph.parameters),
        [each.name for each in graph.metrics],
        {f"{number:.5g}" for number in numbers - {-1, 0, 1}},
        sum(node.op in _COMPARISONS for node in graph.nodes),
        [_reach(graph, node) for node in graph.nodes if node.op == "attention"],
    )


def _reach(graph: Graph, attention: Node) -> Settings:
    """Release 0.2.0 kept no window that its rows were too short to reach."""
    settings, length = Settings(*attention.ints), graph.types[attention.inputs[0]].shape[1]
    return settings._replace(window=0) if settings.window >= length else settings


def same_results(
    stored: Graph, own: Graph, start: Callable[[ParameterInfo], Array], batch: Mapping[str, Array]
) -> bool:
    """Whether they give one loss, metrics and gradients near the `start`ing weights."""

    @cache
    def rows_of(info: ParameterInfo) -> Array:
        noise = random.normal(0, info.name, 0, 0, info.real_size).reshape(info.real_shape)
        return np.asarray(start(info) + np.float32(_NOISE) * noise)

    # No trained bit depends on which node is the output, or on the order of its axes.
    theirs, ours = (results_of(_plain(x), rows_of, batch, with_output=False) for x in (stored, own))
    return bool(np.isfinite(theirs["loss"])) and not difference(_TOLERANCE, theirs, ours, theirs)


def _plain(graph: Graph) -> Graph:
    parameters = tuple(replace(info, downcast=False) for info in graph.parameters)
    return replace(graph, precision="fp32", gradients="fp32", leaf_rows=1, parameters=parameters)
