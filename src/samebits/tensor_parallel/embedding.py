"""The vocabulary-parallel embedding.

Each rank looks up the ids in its own rows of the table, with zeros for the rest, and an all-reduce
adds the results. Ranks that share memory read the whole table instead.
"""

from functools import cache, partial

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.arithmetic.precision import Format
from samebits.arithmetic.tree import Span
from samebits.calls.builder import Builder, Call, call
from samebits.calls.gradients import Sparse
from samebits.calls.site import Gradient, Lowered, Site, SparseGradient
from samebits.calls.views import View
from samebits.errors import Refused
from samebits.tensor_parallel.collectives import all_reduce


def embedding(b: Builder, site: Site) -> Lowered:
    kind = site.types[1]
    shape = b.shape(site.type)
    ids = b.packed(site.inputs[0]).reshape(-1)
    table = b.weights[kind.parameter]
    split = kind.split is not None
    what = f"The ids for {kind.parameter}"
    out = table_rows(b, site.label, ids, table, split, kind.shape[0], what)

    def backward(dy: View) -> list[Gradient]:
        by_leaf = ids.reshape(b.leaves, -1)
        held = table.shape[0]
        first = b.tp_rank * held if split else 0
        return [None, SparseGradient(call(_scatter, by_leaf, b.rows(dy), first, held))]

    return out.reshape(*shape), backward


def table_rows(
    b: Builder, label: str, ids: View, table: View, split: bool, count: int, what: str
) -> View:
    """The row of each id, on every rank. Ids from `count` on are refused, and named as `what`."""
    held, dim = table.shape
    look_up = partial(_look_up, count=count, what=what)

    def part(span: Span) -> Call:
        lo, hi = (leaf * held // b.share for leaf in span)
        return call(look_up, ids, table.cut(0, lo, hi), b.tp_rank * held + lo)

    if split and not b.shares:
        return all_reduce(b, label, (ids.size, dim), part)
    # With one axis, the table isn't divided along with the rows.
    out = b.new((ids.size, dim))
    whole = View.of(table.buffer, (table.buffer.size,))
    with b.in_common():
        b.rowwise(look_up, out.written, ids.insert(1), whole, 0)
    return out


_TO_SKIP = (
    " A PyTorch module can skip those in a mean only if all terms of its loss skip the same ones, "
    "since a step divides only once. Give that term reduction='sum', and divide it by a fixed "
    "number. In a samebits.nn model, pass ignore_index=-100."
)


def check_ids(ids: Array, count: int, what: str) -> None:
    if ids.min() < 0 or ids.max() >= count:
        bad = ids[(ids < 0) | (ids >= count)][0]
        hint = _TO_SKIP if bad == -100 and "cross_entropy" in what else ""
        raise Refused(f"{what} must be from 0 to {count - 1}, but the batch has {bad}.{hint}")


def _look_up(out: Array, ids: Array, table: Array, first: int, count: int, what: str) -> None:
    """Rows of `table`, which starts at id `first`, plus 0. Zeros stand for the rows it lacks."""
    check_ids(ids, count, what)
    rows = ids.reshape(-1) - first
    table = table.reshape(-1, out.shape[1])
    kernels.add(out, [table.take(rows, axis=0, mode="clip")])
    if first or len(table) < count:
        out[(rows < 0) | (rows >= len(table))] = 0


@cache
def _paths(leaves: int) -> tuple[int, ...]:
    """Each leaf's way down the tree, one bit a level, with 0 for the levels that it lacks."""
    if leaves == 1:
        return (0,)
    depth = (leaves - 1).bit_length()
    paths = []
    for side, half in enumerate(Span(0, leaves).halves()):
        lacking = depth - 1 - (half.size - 1).bit_length()
        paths += [side << (depth - 1) | path << lacking for path in _paths(half.size)]
    return tuple(paths)


def _scatter(ids: Array, dy: Array, first: int, count: int, sums: Format) -> Sparse:
    """Each leaf adds up its own tokens' gradients in order, and the tree adds the leaves.

    A key is a row and a path. Dropping the last bit of every path takes one level of the tree.
    """
    depth = (len(ids) - 1).bit_length()
    rows = ids.astype(np.int64) - first
    keys = np.where(rows < count, rows << depth | np.array(_paths(len(ids)))[:, None], -1).ravel()
    for _ in range(depth + 1):
        distinct = np.unique(keys[keys >= 0])
        index = np.where(keys >= 0, np.searchsorted(distinct, keys), -1).astype(np.int32)
        nodes = np.zeros((len(distinct), dy.shape[-1]), np.float32)
        if not len(distinct):
            break
        kernels.scatter_add(nodes, index, dy)
        nodes = kernels.rounded(nodes, sums)
        keys = distinct >> 1
        dy = nodes
    return distinct, nodes
