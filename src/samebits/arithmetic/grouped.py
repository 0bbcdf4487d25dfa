"""Products in which each row is multiplied by the matrix of the expert that it chose.

`chosen` is [tokens, choices], and a **route** is one of its elements, counted in row-major order.
An operand has a row for each route, or one for each token, which all of its routes then read.
The rows of one expert are gathered into scratch memory, and go through the ordinary `matmul`.
"""

from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise

import numpy as np

from samebits.arithmetic import kernels, tree
from samebits.arithmetic.floats import Array
from samebits.arithmetic.oracle import Rounding
from samebits.arithmetic.precision import Format

MOST_ROWS = 1024  # of one forward product. More would only take more scratch memory.


class Routes:
    """The routes in the order of their experts. Those of one expert keep their own order."""

    def __init__(self, chosen: Array, experts: int) -> None:
        self._choices = chosen.shape[-1]
        flat = chosen.reshape(-1)
        # NumPy sorts integers of up to 16 bits by radix, which is ten times faster.
        self.order = np.argsort(flat.astype(np.min_scalar_type(experts - 1)), kind="stable")
        self.edges: list[int] = [0, *np.bincount(flat, minlength=experts).cumsum().tolist()]

    def runs(self, places: range) -> Iterator[tuple[int, slice]]:
        """Some places of the order, cut into short runs that each have one expert."""
        for expert, (start, stop) in enumerate(pairwise(self.edges)):
            start, stop = max(start, places.start), min(stop, places.stop)
            for first in range(start, stop, MOST_ROWS):
                yield expert, slice(first, min(first + MOST_ROWS, stop))

    def of(self, expert: int) -> slice:
        return slice(self.edges[expert], self.edges[expert + 1])

    def gather(self, x: Array, places: slice, scratch: Array) -> Array:
        """The rows of `x` that the routes at these places read."""
        routes = self.order[places]
        rows = routes if len(x) == len(self.order) else routes // self._choices
        return np.take(x, rows, axis=0, out=_room(scratch, len(rows), x), mode="clip")


def _room(scratch: Array, rows: int, like: Array) -> Array:
    """Scratch is float32. It is too small only if some token chose one expert twice."""
    size = rows * like.shape[1]
    memory = scratch.view(like.dtype) if size <= len(scratch) else np.empty(size, like.dtype)
    return memory[:size].reshape(rows, like.shape[1])


def products(
    out: Array,
    x: Array,
    matrices: Array | Mapping[int, Array],
    routes: Routes,
    places: range,
    scratch: Sequence[Array],
    operands: Format,
    in_order: bool,
) -> None:
    """Each route's row of `x` times its expert's matrix, for some places of the order.

    `out` has a row for each route. With `in_order` they are in the experts' order.
    """
    for expert, run in routes.runs(places):
        rows = routes.gather(x, run, scratch[0])
        if in_order:
            kernels.matmul(out[run], rows, matrices[expert], operands=operands)
        else:
            results = _room(scratch[1], len(rows), out)
            kernels.matmul(results, rows, matrices[expert], operands=operands)
            out[routes.order[run]] = results


def add_by_token(out: Array, results: Array, chosen: Array, experts: int, tokens: range) -> None:
    """Writes some tokens' rows of `out`: the sums of their `results`, in the experts' order."""
    own = out[tokens.start : tokens.stop]
    own.fill(0)
    rows = Routes(chosen, experts).order // chosen.shape[-1] - tokens.start
    kernels.scatter_add(own, rows.astype(np.int32), results)


def weight_gradient(
    out: Array,
    dy: Array,
    x: Array,
    chosen: Array,
    experts: int,
    own: range,
    scratch: Sequence[Array],
    operands: Format,
    addends: Sequence[Array] = (),
    sums: Format = Format.FP32,
) -> None:
    """For each of the `own` experts, the tree over the leaves of `dy.T @ x`, plus the addends.

    `dy`, `x` and `chosen` have a first axis over the leaves. The last of `scratch` is the tree's
    stack. A leaf's product adds the subtrees that it finishes, as its own addends.
    """
    by_leaf = [Routes(each, experts) for each in chosen]
    shape = len(own), dy.shape[-1], x.shape[-1]
    outs, *more = (each.reshape(shape) for each in (out, *addends))
    stack, merges = scratch[2].reshape(-1, *shape[1:]), tree.leaf_merges(len(chosen))
    for at, expert in enumerate(own):
        top = 0
        for leaf, routes in enumerate(by_leaf):
            left, right = _operands(routes, expert, dy[leaf], x[leaf], scratch)
            terms = [stack[top - 1 - level] for level in range(merges[leaf])]
            top -= merges[leaf]
            if leaf == len(by_leaf) - 1:
                total, terms = outs[at], terms + [each[at] for each in more]
            else:
                total = stack[top]
            kernels.matmul(total, left, right, addends=terms, operands=operands, sums=sums)
            top += 1


def add_weight_gradient(
    out: Array,
    rounding: Rounding,
    dy: Array,
    x: Array,
    chosen: Array,
    experts: int,
    own: range,
    scratch: Sequence[Array],
    operands: Format,
) -> None:
    """`weight_gradient` of one leaf, rounded and added to the integer sums `out`."""
    (leaf,), outputs = chosen, dy.shape[-1]
    routes = Routes(leaf, experts)
    for at, expert in enumerate(own):
        left, right = _operands(routes, expert, dy[0], x[0], scratch)
        if len(right) or rounding.first:  # A gradient of zero rounds to zero, with any offset.
            rows = slice(at * outputs, (at + 1) * outputs)
            part = rounding._replace(flags=rounding.flags[rows], quanta=rounding.quanta[rows])
            kernels.matmul_rounded(out[rows], left, right, part, operands=operands)


def _operands(
    routes: Routes, expert: int, dy: Array, x: Array, scratch: Sequence[Array]
) -> tuple[Array, Array]:
    places = routes.of(expert)
    return routes.gather(dy, places, scratch[0]).T, routes.gather(x, places, scratch[1])
