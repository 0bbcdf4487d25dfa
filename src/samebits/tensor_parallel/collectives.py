"""The collectives, as calls in one rank's program.

Each has three cases: a group of one, ranks that share memory, and ranks that exchange messages.
An all-reduce adds in the canonical tree over the grain's leaves, so no TP degree changes its bits.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import cast

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.arithmetic.tree import Span
from samebits.calls.builder import Builder, Call, Run, call
from samebits.calls.group import Exchanging, finishing_merges, subtrees_by_rank
from samebits.calls.views import View
from samebits.graph.nodes import Shape


def all_reduce(
    b: Builder, op: str, shape: Shape, part: Callable[[Span], Call], addends: Sequence[View] = ()
) -> View:
    """Sum the ranks' partial results in the tree's order, and then add each addend, such as a bias.

    The tree has `b.grain` leaves, and each rank holds an equal run of them. A run may not be one
    subtree, so a rank gives a partial result for each subtree in it. `op` names it in errors.

    `part(span)` is a call, less its first argument, that writes the value of one subtree. The
    span counts from this rank's first leaf.
    """
    out = b.new(shape)
    more = {"addends": list(addends)} if addends else {}
    subtrees = subtrees_by_rank(b.grain, b.tp_size)
    first = b.tp_rank * b.share
    spans = subtrees[b.tp_rank]
    parts = [part(Span(span.lo - first, span.hi - first)) for span in spans]
    if b.tp_size == 1:
        (whole,) = parts
        target = out.result if whole.function is kernels.matmul else out.written
        b.call(whole.function, target, *whole.args, **whole.options, **more)
    elif b.shares:
        # Each rank writes its subtrees to shared memory, and then finishes the tree for some rows.
        # Later passes divide those rows (runtime/passes/divide.py) and put in the barriers.
        values = b.shared((sum(map(len, subtrees)), *shape))
        for at, each in enumerate(parts, sum(map(len, subtrees[: b.tp_rank]))):
            b.call(each.function, values.at(0, at).written, *each.args, **each.options)
        terms = [*(values.at(0, at) for at in range(values.shape[0])), *addends]
        merges = finishing_merges(b.grain, b.tp_size, len(addends))
        with b.in_common():
            b.rowwise(kernels.add, out.result, terms, merges)
    else:  # `MeshGroup.all_reduce`, in tcp.py
        b.call(exchange_sums, out.written, b.run, op, b.grain, tuple(spans), parts, **more)
    return out


def all_gather(b: Builder, op: str, x: View, axis: int) -> View:
    """Every rank's `x`, joined along `axis`."""
    if b.tp_size == 1:
        return x
    shape = (*x.shape[:axis], b.tp_size * x.shape[axis], *x.shape[axis + 1 :])
    if b.shares:
        out = b.shared(shape, x.buffer.dtype)
        b.call(_put, b.own(out, axis).result, x)
        return out
    order = [*range(1, axis + 1), 0, *range(axis + 1, len(x.shape) + 1)]
    return b.packed(all_gather_stacked(b, op, x).permute(*order)).reshape(*shape)


def all_gather_stacked(b: Builder, op: str, x: View) -> View:
    """Every rank's `x`, along a new first axis."""
    if b.tp_size == 1 or b.shares:
        return all_gather(b, op, x.insert(0), 0)
    out = b.new((b.tp_size, *x.shape), x.buffer.dtype)
    b.call(_exchange_parts, out.result, b.run, op, x)
    return out


def sum_over(b: Builder, op: str, x: View, axes: Sequence[int], split: int | None = None) -> View:
    """The sum over `axes`, which stay with size 1.

    The summed elements, in row-major order, are one row sum. If the axis `split` is among
    them, each of its grain slices is a row sum, and the tree adds those.
    """
    shape = tuple(1 if axis in axes else size for axis, size in enumerate(x.shape))
    count = math.prod(shape)
    x = x.permute(*(axis for axis in range(len(shape)) if axis not in axes), *axes)
    if split is None or split not in axes:
        return b.row_sums(b.packed(x).reshape(count, -1)).reshape(*shape)
    before = math.prod(x.shape[: len(shape) - len(axes) + axes.index(split)]) // count
    slices = b.packed(x).reshape(count, before, b.share, -1).permute(2, 0, 1, 3)
    sums = b.row_sums(b.packed(slices).reshape(b.share * count, -1))
    sums = sums.reshape(b.share, count)

    def part(span: Span) -> Call:
        return call(kernels.column_sums, sums.cut(0, *span), leaves=span.size)

    return all_reduce(b, op, (count,), part).reshape(*shape)


def exchange_sums(
    out: Array,
    run: Run,
    op: str,
    leaves: int,
    spans: Sequence[Span],
    parts: Sequence[Call],
    addends: Sequence[Array] = (),
) -> None:
    """The run-time half of `all_reduce`, for a group that spans hosts."""
    cast(Exchanging, run.group).all_reduce(op, leaves, out, partial(_fill, spans, parts), addends)


def bytes_to_a_peer(calls: Sequence[Call], tp: int) -> int:
    """What these calls send to each other rank of a group that spans hosts."""
    total = 0
    for each in calls:
        if each.function in (exchange_sums, _exchange_parts):
            out = each.args[0]
            subtrees = len(each.args[4]) if each.function is exchange_sums else 0  # in float32
            total += out.size * (4 * subtrees + out.buffer.dtype.itemsize)
    return total // tp


def _fill(spans: Sequence[Span], parts: Sequence[Call], span: Span, out: Array) -> None:
    parts[spans.index(span)].bind(out)()


def _exchange_parts(out: Array, run: Run, op: str, part: Array) -> None:
    cast(Exchanging, run.group).all_gather(op, _like(out, part), out)


def _put(out: Array, part: Array) -> None:
    out[...] = _like(out, part)


def _like(out: Array, part: Array) -> Array:
    return part if part.dtype == out.dtype else kernels.to_bf16(part)
