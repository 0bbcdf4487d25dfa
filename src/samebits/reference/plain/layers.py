"""The layers of docs/canonical-order/operations.md. Each returns a value and its backward."""

from functools import reduce
from itertools import groupby
from typing import Any

import numpy as np

from samebits.arithmetic import elementary, kernels, random
from samebits.arithmetic.floats import F32, Array
from samebits.graph.finite_masks import require_hidden, squared_lengths
from samebits.graph.nodes import Shape
from samebits.graph.ops.attention import Settings, learning_inputs, optional_inputs
from samebits.reference.plain.primitives import (
    attend,
    attend_backward,
    bf,
    by_rows,
    columns,
    empty,
    matrix,
    pad,
    plus,
    product,
    tree,
)
from samebits.reference.plain.rule import (
    ColumnTerm,
    Context,
    Gradient,
    Result,
    indices,
    input_as_read,
)


def _take_peaks(dy: Array, weight: Array) -> tuple[Array, Array]:
    """`dy` with a zero for each row's peak, and each peak times its row of the weight."""
    rest = bf(dy)
    rows, at = np.arange(len(rest)), np.abs(rest).argmax(1)
    addend = rest[rows, at, None] * weight[at]
    rest[rows, at] = 0
    return rest, addend


def linear(c: Context, x: Array, weight: Array, bias: Array | None = None) -> Result:
    y = product(matrix(x), weight.T, c.precision.linear).reshape(c.shape)

    def backward(dy: Array) -> list[Gradient]:
        dy = matrix(dy)
        rest, *addends = _take_peaks(dy, weight) if c.exact_peaks else [dy]
        dx: Gradient
        if c.input_types[1].split is None:
            dx = reduce(plus, addends, product(rest, weight, c.precision.linear)).reshape(x.shape)
        else:
            dx = ColumnTerm(pad(rest, 1, c.grain), pad(weight, 0, c.grain), addends)
        dweight = product(dy.T, matrix(x), c.precision.linear)
        return [dx, dweight] if bias is None else [dx, dweight, columns(dy)]

    return y if bias is None else plus(y, bias), backward


def row_linear(c: Context, x: Array, weight: Array, bias: Array | None = None) -> Result:
    y = product(matrix(x), weight, c.precision.linear, c.grain).reshape(c.shape)

    def backward(dy: Array) -> list[Gradient]:
        dy = matrix(dy)
        dx = product(dy, weight.T, c.precision.linear).reshape(x.shape)
        dweight = product(matrix(x).T, dy, c.precision.linear)
        return [dx, dweight] if bias is None else [dx, dweight, columns(dy)]

    return y if bias is None else plus(y, bias), backward


def embedding(c: Context, ids: Array, table: Array) -> Result:
    ids = indices(c, ids, len(table))

    def backward(dy: Array) -> list[Gradient]:
        dtable = np.zeros(table.shape, F32)
        for token, row in zip(ids.flat, matrix(dy), strict=True):
            dtable[token] += row
        return [None, dtable]

    return table[ids] + F32(0), backward


def norm(c: Context, x: Array, *affine: Array) -> Result:
    (eps,), center = c.node.floats, c.node.name == "layer"
    gain, *bias = affine or [np.ones(x.shape[-1], F32)]
    rows = matrix(input_as_read(c, x))

    def backward(dy: Array) -> list[Gradient]:
        dx, products = empty(*rows.shape), empty(*rows.shape)
        kernels.norm_backward(dx, products, matrix(dy), rows, gain, eps, center)
        return [dx.reshape(x.shape), *map(columns, (products, dy)[: len(affine)])]

    return by_rows(kernels.norm, x.shape, rows, gain, eps, *bias, center=center), backward


def document_spans(shape: Shape, documents: Array | None) -> Array:
    """For each token of [sequences, length], where its document starts, and where it stops."""
    spans = np.empty((2, *shape), np.int32)
    for sequence, numbers in enumerate(np.zeros(shape) if documents is None else documents):
        stop = 0
        for _, tokens in groupby(numbers.tolist()):
            start, stop = stop, stop + len(list(tokens))
            spans[:, sequence, start:stop] = [[start], [stop]]
    return spans


def _rotary(x: Array, frequencies: Array | None, positions: Array, inverse: bool = False) -> Array:
    """Turns each head of [sequences, length, heads, features] by its position."""
    if frequencies is None:
        return x
    angles = positions.astype(np.float64)[:, :, None, None] * frequencies
    cos, sin = elementary.cos(angles).astype(F32), elementary.sin(angles).astype(F32)
    sin = -sin if inverse else sin
    low, high = np.split(x, 2, -1)
    return np.concatenate([low * cos - high * sin, high * cos + low * sin], -1)


def attention(c: Context, q: Array, k: Array, v: Array, *rest: Array) -> Result:
    (heads, causal, window), (scale, rate, *penalty) = Settings(*c.node.ints), c.node.floats
    frequencies, documents, mask = optional_inputs(c.input_types, (q, k, v, *rest))
    sequences, length, width = q.shape
    group = width // k.shape[2]  # the query heads that share one key and value head
    settings: dict[str, Any] = {"scale": scale, "causal": bool(causal)}
    at, spans = np.arange(length), document_spans((sequences, length), documents)
    positions = at - spans[0]
    if window:
        spans[0], spans[1] = (
            np.maximum(spans[0], at - window + 1),
            np.minimum(spans[1], at + window),
        )
    settings |= {"spans": spans, "visible": None if mask is None else mask.astype(np.int32)}
    sinks = [np.ascontiguousarray(x) for x in rest[: learning_inputs(c.input_types) - 3]]
    if sinks:
        settings["sinks"] = sinks[0]
    if rate and c.step is not None:
        first = c.start // (length * c.shape[2]) * heads
        seeds = random.words(c.seed, c.node.name, c.step, first, sequences * heads)
        settings |= {"dropout": rate, "seeds": seeds.reshape(sequences, heads)}

    def by_head(x: Array, count: int = heads) -> Array:
        return np.ascontiguousarray(x).reshape(sequences, length, count, -1)

    def add_sharers(x: Array) -> Array:
        return tree([x[:, :, sharer::group] for sharer in range(group)]) + F32(0)

    queries = _rotary(by_head(q), frequencies, positions)
    keys = _rotary(by_head(k, heads // group), frequencies, positions).repeat(group, 2)
    values = by_head(v, heads // group).repeat(group, 2)
    if penalty:
        require_hidden(c.node, squared_lengths(queries, keys))

    def backward(dy: Array) -> list[Gradient]:
        dsinks = [np.empty_like(x) for x in sinks]
        written = {"dsinks": dsinks[0]} if sinks else {}
        operands = c.precision.attention_backward
        dq, dk, dv = attend_backward(
            by_head(dy), queries, keys, values, operands, **settings, **written
        )
        dq = _rotary(dq, frequencies, positions, inverse=True).reshape(q.shape)
        dk = _rotary(add_sharers(dk), frequencies, positions, inverse=True).reshape(k.shape)
        dv = add_sharers(dv).reshape(v.shape)
        return [dq, dk, dv, *dsinks, *[None] * (len(rest) - len(sinks))]

    places = positions.astype(np.int32)
    y = attend(queries, keys, values, c.precision.attention, positions=places, **settings)
    return y.reshape(c.shape), backward


def cross_entropy(c: Context, logits: Array, targets: Array) -> Result:
    classes, leaves = logits.shape[-1], 1 if c.input_types[0].split is None else c.grain
    targets = indices(c, targets, classes).reshape(-1)
    exps, stats = pad(matrix(logits), 1, leaves).copy(), empty(leaves, targets.size, 3)
    kernels.cross_entropy_leaves(stats, exps, targets, 0, classes)

    def weighted(weights: Array) -> tuple[Array, Array]:
        losses, factors = empty(targets.size), empty(leaves, targets.size)
        kernels.cross_entropy(losses, factors, stats, weights)
        return losses, factors

    def backward(dy: Array) -> list[Gradient]:
        weights, dlogits = dy.flatten(), empty(*exps.shape)
        kernels.cross_entropy_backward(dlogits, exps, weighted(weights)[1], targets, weights, 0)
        return [dlogits[:, :classes].reshape(logits.shape), None]

    return weighted(np.ones(targets.size, F32))[0].reshape(c.shape), backward


def dropout(c: Context, x: Array) -> Result:
    (rate,) = c.node.floats
    if c.step is None:
        return x, lambda dy: [dy]
    draws = random.uniform(c.seed, c.node.name, c.step, c.start, x.size).reshape(x.shape)
    factor = np.where(draws >= F32(rate), F32(1 / (1 - rate)), F32(0))
    return x * factor, lambda dy: [dy * factor]
