"""Proves that some nodes' values are finite, from a limit on the weights and without running them.

A token whose gradient is zero adds exact zeros to every weight's gradient, but only if its values
and slopes are finite, since zero times infinity is NaN. An operation with no rule has no bound.
"""

import math
from collections.abc import Collection, Sequence

import numpy as np

from samebits.graph.graph import LINEAR, Graph
from samebits.graph.nodes import Node
from samebits.graph.signs import MOVING, NEGATIVE, POSITIVE, Signs, signs_of

_LARGEST = 2.0**120  # which leaves room for int8's sums of 32 values
_LIMITS = tuple(2.0**power for power in range(14, 1, -1))
_LEAST_EPS = 2.0**-100  # above any square that underflows
# By how much rounding can enlarge a sum of products. In int8 it at most doubles each operand's
# length, and an addition's error is at most its term. The rest is for bfloat16 and the scales.
_SUM_SLACK = 10.0
_SLACK = 1.01  # for a few roundings


def weight_limit(graph: Graph, nodes: Collection[int]) -> float | None:
    """A magnitude of weights and float inputs up to which these nodes are finite, if any is known.

    Their slopes are then finite too.
    """
    signs = signs_of(graph)
    for limit in _LIMITS:
        bounds: list[float] = []
        for index in range(max(nodes) + 1):
            bound = _bound(graph, index, bounds, signs, limit)
            bounds.append(bound if bound <= _LARGEST else math.inf)
        if all(bounds[index] < math.inf for index in nodes):
            return limit
    return None


def _bound(
    graph: Graph, index: int, bounds: Sequence[float], signs: Sequence[Signs], limit: float
) -> float:
    """At least the magnitude of every element of a node."""
    node, kind = graph.nodes[index], graph.types[index]
    inputs = [bounds[i] for i in node.inputs]
    if kind.dtype != "float32":
        return 1.0 if kind.dtype == "bool" else 2.0**31
    if math.inf in inputs:
        return math.inf
    if node.op in ("parameter", "input"):
        return limit * _SLACK
    if node.op == "constant":
        return float(np.abs(graph.constants[node.ints[0]].array()).max())
    if node.op in MOVING or node.op == "where":
        return max(inputs)
    shape = graph.types[node.inputs[0]].shape
    if node.op in LINEAR:
        return _SUM_SLACK * (shape[-1] * inputs[0] * inputs[1] + sum(inputs[2:]))
    match node.op:
        case "embedding":
            return inputs[1]
        case "expert_linear":
            choices = graph.types[node.inputs[2]].shape[-1]
            return _SUM_SLACK * choices * shape[-1] * inputs[0] * inputs[1]
        case "count":
            return math.prod(shape[1:])
        case "take" | "add_gradient":
            return inputs[0]
        case "add" | "subtract":
            return _SLACK * sum(inputs)
        case "multiply":
            return _SLACK * math.prod(inputs)
        case "divide" if least := _least_magnitude(graph, node.inputs[1]):
            return _SLACK * inputs[0] / least
        case "dropout":
            return _SLACK * inputs[0] / (1 - node.floats[0])
        case "activation" if node.name == "exp":
            largest = 0.0 if signs[node.inputs[0]] <= NEGATIVE else inputs[0]
            return _SLACK * _above_exp(largest) * math.prod(inputs[1:])
        case "function" if node.name == "log1p" and signs[node.inputs[0]] <= POSITIVE:
            return _SLACK * inputs[0]
        case "activation":
            return _SLACK * _activated(node.name, inputs[0]) * math.prod(inputs[1:])
        case "sum":
            return _SUM_SLACK * shape[node.ints[0]] * inputs[0]
        case "softmax":
            return _SLACK
        case "cross_entropy":
            return _SUM_SLACK * (inputs[0] + math.log(shape[-1]))
        case "norm" if node.floats[0] >= _LEAST_EPS:
            # Squares that overflow only make the scale zero. A mean must not overflow.
            if node.name == "layer" and shape[-1] * inputs[0] > _LARGEST:
                return math.inf
            return 2 * (math.sqrt(shape[-1]) * math.prod(inputs[1:2]) + sum(inputs[2:]))
        case "attention":
            (queries, keys, values, *_), (scale, rate, *_) = inputs, node.floats
            scores = _SUM_SLACK * shape[-1] * (2 * queries) * (2 * keys) * max(scale, 1)
            mean = _SUM_SLACK * values / (1 - rate)
            return mean if max(scores, shape[1] * mean) <= _LARGEST else math.inf
        case "causal_conv":
            return _SUM_SLACK * graph.types[node.inputs[1]].shape[1] * inputs[0] * inputs[1]
        case "delta_rule":
            log_decay, beta = node.inputs[3:5]
            if signs[log_decay] <= NEGATIVE and signs[beta] <= POSITIVE:
                return _delta_rule_bound(graph, node, bounds)
    return math.inf


def _above_exp(x: float) -> float:
    """A power of two that is at least e^x. Unlike `math.exp`, it is the same on every machine."""
    power = 1.443 * x
    return math.ldexp(1, math.ceil(power)) if power < 120 else math.inf


def _delta_rule_bound(graph: Graph, node: Node, bounds: Sequence[float]) -> float:
    """For decays of at most 1 and betas of at least 0. It also bounds all that the rule keeps.

    A token scales the state along its key by `1 - beta * |k|^2`. While that is from -1 to 1, the
    state grows only by each token's value, and by rounding.
    """
    _, tokens, columns = graph.types[node.inputs[1]].shape
    size = columns // node.ints[0]
    query, _, value, _, beta = (max(bounds[i], 1.0) for i in node.inputs[:5])
    key = max(_head_length(graph, node.inputs[1], size, bounds), 1.0)
    if beta * key * key > 1.9:
        return math.inf
    state = _above_exp(tokens * (size + 8) * 2.0**-23) * tokens * 2 * value
    return _SUM_SLACK * size * query * state


def _head_length(graph: Graph, index: int, size: int, bounds: Sequence[float]) -> float:
    """At least the Euclidean length of each `size` consecutive elements of a node."""
    node, kind = graph.nodes[index], graph.types[index]
    if node.op in ("reshape", "gather", "split"):
        return _head_length(graph, node.inputs[0], size, bounds)
    if node.op == "multiply" and graph.types[node.inputs[0]].shape == kind.shape:
        return _SLACK * _head_length(graph, node.inputs[0], size, bounds) * bounds[node.inputs[1]]
    if node.op == "norm" and len(node.inputs) == 1 and kind.shape[-1] == size:
        return _SLACK * math.sqrt(size)
    return math.sqrt(size) * bounds[index]


def _activated(name: str, bound: float) -> float:
    if name in ("sigmoid", "tanh"):
        return 1.0
    if name in ("gelu", "gelu_tanh"):  # whose slopes have the square as a factor
        return bound if bound * bound <= _LARGEST else math.inf
    return bound if name in ("relu", "silu") else math.inf


def _least_magnitude(graph: Graph, index: int) -> float:
    """At most the magnitude of every element of a finite node."""
    node = graph.nodes[index]
    if node.op == "reshape":
        return _least_magnitude(graph, node.inputs[0])
    if node.op == "constant":
        return float(np.abs(graph.constants[node.ints[0]].array()).min())
    if node.op == "where":
        return _floor_of(graph, node)
    if node.op == "sum" and _has_the_likeliest(graph, node.inputs[0], node.ints[0]):
        probabilities = graph.nodes[node.inputs[0]].inputs[0]
        return 1 / (_SUM_SLACK * graph.types[probabilities].shape[-1])
    return 0.0


def _floor_of(graph: Graph, where: Node) -> float:
    """The `c` of `where(x < c, c, x)`, if that is a constant above zero. Otherwise zero."""
    condition, floor, x = (
        graph.nodes[where.inputs[0]],
        graph.nodes[where.inputs[1]],
        where.inputs[2],
    )
    if floor.op != "constant" or condition.op != "less":
        return 0.0
    if condition.inputs[0] != x or graph.nodes[condition.inputs[1]] != floor:
        return 0.0
    return max(float(graph.constants[floor.ints[0]].array().min()), 0.0)


def _has_the_likeliest(graph: Graph, index: int, axis: int) -> bool:
    """Whether a node is the largest few of a softmax's probabilities, along `axis`."""
    take = graph.nodes[index]
    if (take.op, take.ints) != ("take", (axis,)) or axis != len(graph.types[index].shape) - 1:
        return False
    source, top = take.inputs[0], graph.nodes[take.inputs[1]]
    if top.op == "index":
        top = graph.nodes[top.inputs[0]]
    is_largest = (top.op, top.inputs, top.ints[::2]) == ("top", (source,), (axis, 1))
    return is_largest and graph.nodes[source].op == "softmax"
