"""Operations on each element alone, with broadcasting."""

from collections.abc import Callable
from functools import partial
from itertools import pairwise
from types import MappingProxyType

import numpy as np

from samebits.arithmetic import elementary, kernels, random
from samebits.arithmetic.floats import Array
from samebits.calls.builder import Builder, Run
from samebits.calls.site import Gradient, Lowered, Site
from samebits.calls.views import View
from samebits.tensor_parallel.collectives import sum_over


def stretched(b: Builder, site: Site) -> list[View]:
    return [x.stretch(b.shape(site.type)) for x in site.inputs]


def unbroadcast(b: Builder, site: Site, index: int, gradient: View, keep: int = 0) -> View:
    """The gradient of input `index`, summed over the axes along which it was repeated."""
    kind, shape = site.types[index], b.leaf_shape(site.type)
    own = (1,) * (len(shape) - len(kind.shape)) + b.leaf_shape(kind)
    axes = [axis + 1 for axis in range(len(shape) - keep) if own[axis] != shape[axis]]
    if axes:
        split = None if site.type.split is None else site.type.split + 1
        gradient = sum_over(b, f"{site.label}.{index}", gradient, axes, split)
    return b.packed(gradient).reshape(*site.inputs[index].shape)


def arithmetic(b: Builder, site: Site) -> Lowered:
    x, y = stretched(b, site)
    op, dtype = site.node.op, site.type.dtype
    if op == "add" and dtype == "float32":
        out = b.add(x, y)
    else:
        out = b.map(getattr(np, op), x, y, dtype=dtype)

    def backward(dy: View) -> list[Gradient]:
        if op == "add":
            left, right = dy, dy
        elif op == "subtract":
            left, right = dy, b.map(np.negative, dy)
        elif op == "multiply":
            left, right = b.map(np.multiply, dy, y), b.map(np.multiply, dy, x)
        else:
            left = b.map(np.divide, dy, y)
            right = b.map(np.negative, b.map(np.multiply, left, out))
        return [unbroadcast(b, site, 0, left), unbroadcast(b, site, 1, right)]

    return out, backward


def compare(b: Builder, site: Site) -> Lowered:
    return b.map(getattr(np, site.node.op), *stretched(b, site), dtype=bool), None


def _where(condition: Array, x: Array | float, y: Array | float, out: Array) -> None:
    np.copyto(out, y)
    np.copyto(out, x, where=condition)


def where(b: Builder, site: Site) -> Lowered:
    condition, x, y = stretched(b, site)

    def backward(dy: View) -> list[Gradient]:
        return [
            None,
            unbroadcast(b, site, 1, b.map(_where, condition, dy, 0.0)),
            unbroadcast(b, site, 2, b.map(_where, condition, 0.0, dy)),
        ]

    return b.map(_where, condition, x, y, dtype=site.type.dtype), backward


def _cast(x: Array, out: Array) -> None:
    out[...] = x


def detach(b: Builder, site: Site) -> Lowered:
    (x,) = site.inputs
    return x if site.types[0].dtype == "float32" else b.map(_cast, x), None


def _evaluate(function: Callable[[Array], Array], x: Array, out: Array) -> None:
    out[...] = function(x)


@np.errstate(all="ignore")
def _log1p(x: Array) -> Array:
    """log(1 + x). The factor makes up for what 1 + x rounds away."""
    u = x.astype(np.float64) + 1
    return np.where((u == 1) | (u == np.inf), x, elementary.log(u) * (x / (u - 1)))


_FUNCTIONS = MappingProxyType(
    {
        "sqrt": np.sqrt,
        "log": elementary.log,
        "log1p": _log1p,
        "sin": elementary.sin,
        "cos": elementary.cos,
    }
)


def function(b: Builder, site: Site) -> Lowered:
    (x,), name = site.inputs, site.node.name

    def evaluate(name: str) -> View:
        out = b.new(x.shape)
        b.call(_evaluate, _FUNCTIONS[name], x, out.written)
        return out

    out = evaluate(name)

    def backward(dy: View) -> list[Gradient]:
        if name == "sqrt":
            return [b.map(np.divide, dy, b.map(np.add, out, out))]
        if name == "log":
            return [b.map(np.divide, dy, x)]
        if name == "log1p":
            return [b.map(np.divide, dy, b.map(np.add, x, 1.0))]
        slope = evaluate("cos") if name == "sin" else b.map(np.negative, evaluate("sin"))
        return [b.map(np.multiply, dy, slope)]

    return out, backward


def _whole_of_halves(inputs: list[View]) -> View | None:
    """The tensor whose two halves these are, as for a gate and an up projection of one layer."""
    first, axis = inputs[0], len(inputs[0].shape) - 1
    width = first.shape[axis]
    whole = View.of(first.buffer, (*first.shape[:axis], 2 * width))
    halves = [whole.cut(axis, 0, width), whole.cut(axis, width, 2 * width)]
    return whole if inputs == halves else None


def activation(b: Builder, site: Site) -> Lowered:
    shape, name = b.shape(site.type), site.node.name

    def halves(x: View) -> list[View]:
        return [x.cut(len(x.shape) - 1, at, at + shape[-1]) for at in (0, shape[-1])]

    # Halves are read where they lie, and their gradients are written side by side.
    whole = _whole_of_halves(site.inputs)
    read = partial(b.rows_for, name)
    x, *up = halves(read(whole)) if whole else map(read, site.inputs)
    out = b.new(x.shape)
    b.rowwise(kernels.activation, out.result, x, name, *up)

    def backward(dy: View) -> list[Gradient]:
        both = b.new(whole.shape) if whole else None
        dx, *dup = halves(b.rows(both)) if both else [b.new(x.shape) for _ in site.inputs]
        dy, gated = read(dy), [*up, *(view.result for view in dup)]
        b.rowwise(kernels.activation_backward, dx.result, dy, x, name, *gated)
        return [*halves(both)] if both else [view.reshape(*shape) for view in (dx, *dup)]

    return out.reshape(*shape), backward


def _dropout_factors(
    out: Array, starts: Array, run: Run, name: str, rate: float, size: int, skipped: int
) -> None:
    """`starts` has each row's first index in the micro-batch, of which a row has `size`.

    After each row of the batch come the draws of its `skipped` elements of padding.
    """
    start, stop = starts.item(0), starts.item(0) + out.size
    edges = range(start - start % size + size, stop, size) if skipped else ()
    parts = []
    for lo, hi in pairwise([start, *edges, stop]):
        first = run.first_row * (size + skipped) + lo + (lo // size * skipped if skipped else 0)
        parts.append(random.uniform(run.seed, name, run.step, first, hi - lo))
    draws = np.concatenate(parts) if edges else parts[0]
    kept = draws.reshape(out.shape) >= np.float32(rate)
    np.multiply(kept, np.float32(1 / (1 - rate)), out=out)


def dropout(b: Builder, site: Site) -> Lowered:
    (x,), (rate,), kind = site.inputs, site.node.floats, site.type
    if not b.training:
        return x, None
    factors = b.new((b.leaves if kind.batch else 1, *b.leaf_shape(kind)))
    row_size = kind.size // kind.batch if kind.batch else 0
    rows = b.rows(factors)
    starts = b.fixed(np.arange(0, rows.size, rows.shape[1])[:, None])
    # In a graph that leaves out padding, the node's int is the length of a whole row.
    skipped = row_size // kind.shape[1] * site.node.ints[0] - row_size if site.node.ints else 0
    settings = site.node.name, rate, row_size, skipped
    with b.in_common():
        b.rowwise(_dropout_factors, rows.written, starts, b.run, *settings)
    if kind.split is not None:
        factors = b.own(factors, kind.split + 1)
    factors = factors.stretch(x.shape)
    return b.map(np.multiply, x, factors), lambda dy: [b.map(np.multiply, dy, factors)]
