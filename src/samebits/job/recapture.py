"""Tells an edited module from one that other libraries have captured in another way.

Only for libraries whose capture can't be repeated. Two graphs count as one module's if they hold
the same numbers and comparisons, and give the same results with their dropout on.
"""

from collections import Counter
from collections.abc import Callable, Mapping
from functools import cache
from typing import Any

import numpy as np
from msgspec.structs import replace

from samebits.arithmetic import random
from samebits.arithmetic.floats import Array
from samebits.graph.graph import Graph, needed_nodes
from samebits.graph.nodes import Node, ParameterInfo
from samebits.graph.ops.attention import Settings
from samebits.job.comparison import difference, results_of
from samebits.models.pytorch.model import OWN_LINES
from samebits.nn.mending import UNMENDED_RELEASE
from samebits.runtime.likelihood import has_frozen_output

_TOLERANCE = 1e-3
_NOISE = 0.02  # on every weight, so that a term that starts at zero shows too
_COMPARISONS = ("less", "less_equal", "equal")


def libraries_differ(recorded: Mapping[str, Any], own: Mapping[str, Any]) -> bool:
    """Whether a run with the `recorded` sources had an import that this process can't repeat."""
    then, now = (sources.get("captured_with", {}) for sources in (recorded, own))
    changed = {name for name in then.keys() & now.keys() if then[name] != now[name]}
    return bool(changed - {"samebits"} if then.get("samebits") == UNMENDED_RELEASE else changed)


def code_differs(recorded: Mapping[str, Any], own: Mapping[str, Any]) -> bool:
    """Whether other lines of the user's call PyTorch. Release 0.3.0 recorded none."""
    return len({each[OWN_LINES] for each in (recorded, own) if OWN_LINES in each}) > 1


def same_layout(stored: Graph, own: Graph) -> bool:
    """Whether they train the same parameters, and store them in the same way."""

    def layout(graph: Graph) -> object:
        turned = {graph.types[x.inputs[1]].parameter for x in graph.nodes if x.op == "row_linear"}
        return [(x.name, x.trainable, x.shape, x.split, x.name in turned) for x in graph.parameters]

    return layout(stored) == layout(own)


def same_training(stored: Graph, own: Graph) -> bool:
    """Whether their losses take the same operations in one precision, whatever the sizes."""

    def steps(graph: Graph) -> object:
        nodes = [graph.nodes[index] for index in needed_nodes(graph.nodes, [graph.loss])]
        return graph.precision, [(node.op, node.name, node.unrounded) for node in nodes]

    return steps(stored) == steps(own)


def loses_a_part(earlier: Graph, own: Graph) -> bool:
    """Whether an earlier release's trace lacks a dropout, a field or the output of this one's."""

    def dropouts(graph: Graph) -> int:
        return sum(node.name.startswith("dropout.") for node in graph.nodes)

    if has_frozen_output(earlier) and not has_frozen_output(own):
        return True
    return dropouts(earlier) < dropouts(own) or not own.fields.keys() <= earlier.fields.keys()


def alike(stored: Graph, own: Graph) -> bool:
    """Whether they agree in all that shows without computing, such as a clamp's bounds."""
    return _outline(stored) == _outline(own)


def _outline(graph: Graph) -> object:
    numbers: set[tuple[str, ...]] = {
        (f"{each:.5g}",) for node in graph.nodes for each in node.floats
    }
    numbers |= {_values(graph, index) for index in range(len(graph.nodes))}
    # A tensor is compared with itself only to take its shape.
    tests = [x for x in graph.nodes if x.op in _COMPARISONS and len(set(x.inputs)) > 1]
    choices = [x for x in graph.nodes if x.op == "where" and not _takes_a_shape(graph, x)]
    return (
        (graph.batch, graph.precision, graph.fields, graph.parameters),
        [each.name for each in graph.metrics],
        numbers - {(), ("-1",), ("0",), ("1",)},
        Counter((node.op, *(_values(graph, i) for i in node.inputs)) for node in tests),
        {tuple(_values(graph, i) for i in node.inputs[1:]) for node in choices},
        [_reach(graph, node) for node in graph.nodes if node.op == "attention"],
    )


def _values(graph: Graph, index: int) -> tuple[str, ...]:
    """A constant's numbers, without their last bits, or its only one. Other nodes have none."""
    while graph.nodes[index].op in ("reshape", "detach", "split"):
        (index,) = graph.nodes[index].inputs
    if graph.nodes[index].op != "constant":
        return ()
    values = graph.constants[graph.nodes[index].ints[0]].array().ravel() + 0.0
    return tuple(f"{each:.5g}" for each in (values[:1] if (values == values[0]).all() else values))


def _takes_a_shape(graph: Graph, where: Node) -> bool:
    """Whether it is a part of `expand_as`."""
    condition = graph.nodes[where.inputs[0]]
    if condition.op == "where":
        return _takes_a_shape(graph, condition)
    return condition.op == "equal" and len(set(condition.inputs)) == 1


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
