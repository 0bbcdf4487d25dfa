"""ATen's operations that move or pick elements, in terms of nn."""

import math
from collections.abc import Callable, Mapping
from dataclasses import replace

import numpy as np

from samebits import nn
from samebits.graph.ops.base import require
from samebits.interop.pytorch.calls import MIXES_ROWS, Call, resized
from samebits.interop.pytorch.folding import numbers_rows, sliced
from samebits.interop.pytorch.scope import Scope
from samebits.interop.pytorch.values import Value, common, spread
from samebits.nn.indexing import checked_index


def _cut(x: nn.Tensor, axis: int, start: int, stop: int | None, step: int = 1) -> nn.Tensor:
    return x[(*[slice(None)] * axis, slice(start, stop, step))]


def _slice(s: Scope, c: Call) -> Value:
    where = sliced(c, c.shape[c["dim"]])[-1]
    return s[c[0]].along(
        c["dim"], c, lambda x, at: _cut(x, at, where.start, where.stop, where.step)
    )


def _slice_scatter(s: Scope, c: Call) -> Value:
    x, source = s[c["x"]], s[c["source"]]
    order = x.having(axis := x.axis(c["dim"]))
    old, new = s.together([x.laid(order), source.laid(order)])
    size, at = x.shape[axis], order.index(axis) + 1
    index = np.arange(size)
    index[sliced(c, source.shape[axis])[-1]] = size + np.arange(source.shape[axis])
    picks = nn.constant(index.reshape(resized([1] * old.ndim, at, size)))
    return Value.of(nn.take_along_dim(nn.cat([old, new], at), picks, at), order, c, x.outer)


def _expand(s: Scope, c: Call) -> Value:
    (x,), order, outer = common(c, [s[c[0]]])
    return Value.of(spread(x.laid(order), [c.row_shape[axis] for axis in order]), order, c, outer)


def _repeat(s: Scope, c: Call) -> Value:
    x, shape = s[c[0]].widened(len(c.shape)), c.row_shape
    require(x.batch is None or shape[x.batch] == x.shape[x.batch], MIXES_ROWS)
    tensor = x.laid(x.axes)
    for axis, (old, new) in enumerate(zip(x.shape, shape, strict=True), 1):
        if new != old:
            tensor = (
                tensor.unsqueeze(axis).repeat_interleave(new // old, axis).flatten(axis, axis + 1)
            )
    return Value.of(tensor, x.axes, c, x.outer)


def _repeat_interleave(s: Scope, c: Call) -> Value:
    require(isinstance(c[1], int) and c["dim"] is not None, "Give one count, and a dim.")
    return s[c[0]].along(c["dim"], c, lambda x, axis: x.repeat_interleave(c[1], axis))


def _cat(s: Scope, c: Call) -> Value:
    dim, parts = c["dim"] % len(c.shape), [s[each] for each in c[0]]
    if c.op == "stack":
        parts = [x.reshaped(resized(c.row_shape, dim, 1), c.batch) for x in parts]
    require(len({(x.batch, x.outer) for x in parts}) == 1, MIXES_ROWS)
    largest = max(parts, key=lambda x: len(x.order))
    order = largest.having(largest.axis(dim))
    if dim not in largest.order and dim != len(c.shape) - 1:
        order = sorted(order)
    joined = nn.cat(s.together([x.laid(order) for x in parts]), order.index(dim) + 1)
    return Value.of(joined, order, c, largest.outer)


def padded(x: nn.Tensor, axis: int, before: int, after: int, value: float) -> nn.Tensor:
    edge = _cut(x, axis, 0, 1)
    fill = nn.constant(np.array(value).astype(x.dtype)).expand_as(edge)
    x = _cut(x, axis, max(-before, 0), after if after < 0 else None)
    left, right = (
        [spread(fill, resized(x.shape, axis, n)[1:])] if n > 0 else [] for n in (before, after)
    )
    return nn.cat([*left, x, *right], axis) if left or right else x


def _pad(s: Scope, c: Call) -> Value:
    require(c["mode"] in (None, "constant"), "Only padding with a constant is supported.")
    x = s[c[0]]
    edges = {-1 - i: c["pad"][2 * i : 2 * i + 2] for i in range(len(c["pad"]) // 2)}
    axes = {x.axis(dim): pair for dim, pair in edges.items() if any(pair)}
    order = x.having(*axes)
    tensor = x.laid(order)
    for axis, (before, after) in axes.items():
        tensor = padded(tensor, order.index(axis) + 1, before, after, c["value"] or 0)
    return Value.of(tensor, order, c, x.outer)


def _rearranged(s: Scope, c: Call) -> Value:
    """flip and roll"""
    x = s[c[0]]
    require(c["dims"], "Give the dims.")
    for i, dim in enumerate(c["dims"]):
        index = np.arange(x.shape[dim])
        index = index[::-1] if c.op == "flip" else np.roll(index, c["shifts"][i])

        def pick(x: nn.Tensor, axis: int, index: np.ndarray = index) -> nn.Tensor:
            picks = nn.constant(index.reshape(resized([1] * x.ndim, axis, -1)))
            return nn.take_along_dim(x, picks, axis)

        x = x.along(dim, c, pick)
    return x


def _triangle(s: Scope, c: Call) -> Value:
    x = s[c[0]]
    order = x.ending(x.axis(-2), x.axis(-1))
    offsets = nn.constant(np.arange(x.shape[-1])) - np.arange(x.shape[-2])[:, None]
    outside = offsets > c[1] if c.op == "tril" else offsets < c[1]
    return Value.of(x.laid(order).masked_fill(outside, 0), order, c, x.outer)


def _diff(s: Scope, c: Call) -> Value:
    require(c["n"] == 1, "Only the first difference is supported.")
    parts = [each for each in (c["prepend"], c[0], c["append"]) if each is not None]
    dim = c["dim"] % len(c.shape)
    whole = replace(c, shape=resized(c.shape, dim, c.shape[dim] + 1))
    x = _cat(s, whole.like("cat", tensors=parts, dim=dim))
    return x.along(dim, c, lambda x, axis: _cut(x, axis, 1, None) - _cut(x, axis, 0, -1))


def _gather(s: Scope, c: Call) -> Value:
    x, index = s[c[0]], s[c[2] if c["index"] else c[1]]
    axis = x.axis(c["dim"])
    require(
        (x.batch, x.outer) == (index.batch, index.outer) or None in (x.batch, index.batch),
        MIXES_ROWS,
    )
    order = sorted({axis, *x.order, *index.order})
    source = x.laid(order)
    for at, each in enumerate(order, 1):
        source = source if each == axis else _cut(source, at, 0, c.row_shape[each])
    picked = nn.take_along_dim(source, index.laid(order), order.index(axis) + 1)
    return Value.of(picked, order, c, max(x.outer, index.outer))


def _index(s: Scope, c: Call, wraps: bool = True) -> Value:
    """x[i, :, j]. The batch's axis may be indexed only by `arange(batch)`."""
    x = s[c[0]]
    given = {axis: each for axis, each in enumerate(c[1]) if each is not None}
    rest = [axis for axis in x.axes if axis not in given]
    rank = len(c.shape) - len(rest)
    first = min(given) if max(given) - min(given) < len(given) else 0
    shape = c.row_shape[first : first + rank]
    flat: nn.Tensor | None = None
    for axis, each in given.items():
        if axis == x.batch:
            require(numbers_rows(each) and x.shape[axis] == 1, MIXES_ROWS)
            continue
        require(each.dtype == "int32", "Indexing with a mask is not supported. Use torch.where.")
        index = s[each].widened(rank).laid(range(rank))
        if wraps and (each.op != "constant" or (each["value"] < 0).any()):
            index = nn.where(index < 0, index + x.shape[axis], index)
        if flat is not None:
            index = flat * x.shape[axis] + checked_index("indexing", index, x.shape[axis])
        flat = index
    sizes = math.prod(x.shape[axis] for axis in given), math.prod(x.shape[axis] for axis in rest)
    picked = x.laid([*given, *rest], *sizes)
    if flat is not None:
        picked = nn.take_along_dim(picked, spread(flat, shape).reshape(flat.shape[0], -1, 1), 1)
    inner = range(first, first + rank)
    order = [*inner, *(axis for axis in range(len(c.shape)) if axis not in inner)]
    outer = max([x.outer, *(s[each].outer for each in given.values() if not numbers_rows(each))])
    return Value.of(picked, order, c, outer)


def _index_select(s: Scope, c: Call) -> Value:
    indices = [None] * (c["dim"] % len(c.shape)) + [c[2]]
    return _index(s, c.like("index", x=c[0], indices=indices), wraps=False)


def _embedding(s: Scope, c: Call) -> Value:
    require(not c["scale_grad_by_freq"], "scale_grad_by_freq would mix rows of the batch.")
    if c[0].op != "parameter":
        return _index(s, c.like("index", x=c[0], indices=[c[1]]), wraps=False)
    table, given = s.parameters[c[0]["name"]], s[c[1]]
    ids = given.laid(given.order)
    if s.tokens is None and ids.type.batch and ids.ndim == 2:
        s.tokens = ids
    elif s.tokens is not None and c[1].op == "constant" and ids.shape[1:] == s.tokens.shape[1:]:
        steps = c[1]["value"] - np.arange(ids.shape[1])
        if (steps == (start := int(steps.flat[0]))).all():
            ids = nn.positions(s.tokens, s.documents)
            ids = ids + start if start else ids
    rows = nn.embedding(ids, table)
    if c["padding_idx"] >= 0 and table.type.learns:
        rows = nn.where((ids == c["padding_idx"]).unsqueeze(-1), rows.detach(), rows)
    return Value.of(rows, [*given.order, len(given.shape)], c, given.outer)


def _one_hot(s: Scope, c: Call) -> Value:
    x = s[c[0]]
    ones = nn.where(nn.one_hot(x.laid(x.order), c.shape[-1]) == 1, 1, 0)
    return Value.of(ones, [*x.order, len(x.shape)], c, x.outer)


def _scatter(s: Scope, c: Call) -> Value:
    """One pass over the axis for each index, which suits the few that topk gives."""
    x, index = s[c[0]], s[c["index"]]
    order = x.ending(axis := x.axis(c["dim"]))
    require(
        resized(index.shape, axis, 1) == resized(x.shape, axis, 1), "The other axes must agree."
    )
    out, places = x.laid(order), index.laid(order)
    if c[0].op == "constant" and (c[0]["value"] == (first := c[0]["value"].flat[0])).all():
        out = nn.constant(first)  # A table as long as the row would keep the model from generating.
    for i in range(index.shape[axis]):
        new = s[c["src"]].laid(order)[..., i : i + 1] if c["src"] else c["value"]
        here = nn.one_hot(places[..., i], x.shape[axis]) == 1
        out = out.masked_fill(here, out + new if c.op == "scatter_add" else new)
    return Value.of(out, order, c, x.outer)


MOVES: Mapping[str, Callable[[Scope, Call], Value]] = {
    "reshape": lambda s, c: s[c[0]].reshaped(c.row_shape, c.batch),
    "permute": lambda s, c: s[c[0]].permuted(c["dims"]),
    "slice": _slice,
    "slice_scatter": _slice_scatter,
    "expand": _expand,
    "repeat": _repeat,
    "repeat_interleave": _repeat_interleave,
    **dict.fromkeys(("cat", "stack"), _cat),
    **dict.fromkeys(("pad", "constant_pad_nd"), _pad),
    **dict.fromkeys(("flip", "roll"), _rearranged),
    **dict.fromkeys(("tril", "triu"), _triangle),
    **dict.fromkeys(("scatter", "scatter_add"), _scatter),
    "diff": _diff,
    "gather": _gather,
    "index": _index,
    "index_select": _index_select,
    "embedding": _embedding,
    "one_hot": _one_hot,
}
