"""Matrix products, and the lookup that stands for one."""

import math
from collections.abc import Sequence
from functools import cache, partial

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.tree import Span
from samebits.errors import Refused
from samebits.graph.nodes import Node, Type
from samebits.graph.ops.base import (
    ColumnTerm,
    DenseGradient,
    Gradient,
    Lowered,
    Op,
    ProductTerm,
    Site,
    SparseGradient,
    require,
    require_dtype,
    require_inner_axis,
    same_at_every_position,
)
from samebits.graph.ops.elementwise import broadcast, broadcast_splits, unbroadcast
from samebits.runtime.builder import Builder, Call, call
from samebits.runtime.views import View
from samebits.tensor_parallel.group import Array, Sparse
from samebits.tensor_parallel.shared_work import LEAST_ROWS, grid

# What an element of a partial sum costs, written and read again, in bytes of operands read.
_PARTIAL_SUM_BYTES = 16


def _product(b: Builder, left: View, right: View, addends: Sequence[View] = ()) -> View:
    out = b.new((left.shape[0], right.shape[1]))
    operands = left.operand, right.operand
    b.rowwise(kernels.matmul, out.result, *operands, addends=list(addends), bf16=b.bf16)
    return out


def split_product(
    b: Builder, op: str, pairs: Sequence[tuple[View, View]], addends: Sequence[View] = ()
) -> View:
    """The sum of products over split axes. Leaf g chains through slice g of each pair in turn."""
    shape, depth = (pairs[0][0].shape[0], pairs[0][1].shape[1]), sum(x.shape[1] for x, _ in pairs)
    if b.shares and _pooling_pays(b, *shape, depth):
        lefts = [b.shared((shape[0], x.shape[1] * b.members)) for x, _ in pairs]
        for left, (x, _) in zip(lefts, pairs, strict=True):
            b.call(kernels.convert, b.own(left, 1).result, x.operand)
        out, rights = b.new(shape), [_whole(weight) for _, weight in pairs]
        operands = ([x.operand for x in side] for side in (lefts, rights))
        with b.in_common():
            options = {"leaves": b.grain, "addends": list(addends), "bf16": b.bf16}
            b.rowwise(kernels.matmul, out.result, *operands, **options)
        return out

    def part(span: Span) -> Call:
        lefts, rights = [], []
        for left, right in pairs:
            width = right.shape[0] // b.share
            lefts.append(left.cut(1, span.lo * width, span.hi * width).operand)
            rights.append(right.cut(0, span.lo * width, span.hi * width).operand)
        return call(kernels.matmul, lefts, rights, leaves=span.size, bf16=b.bf16)

    return b.tree(op, shape, part, addends)


def _pooling_pays(b: Builder, rows: int, columns: int, depth: int) -> bool:
    """Whether to share the operands, and each take the whole tree for a block of the result.

    The other way is for each to share a partial sum of all of the result.
    """
    down, over = grid(b.members, rows, columns)
    operands = (
        (2 * rows + b.members * (rows / down + columns / over)) * depth * (2 if b.bf16 else 4)
    )
    return rows >= LEAST_ROWS * b.members and operands < _PARTIAL_SUM_BYTES * rows * columns


def _whole(weight: View) -> View:
    """The matrix of which `weight` is this member's rows."""
    return View.of(weight.buffer, (weight.buffer.size // weight.shape[1], weight.shape[1]))


def tree_of_products(b: Builder, left: View, right: View) -> Call:
    """The tree over the batch's leaves of `left.T @ right`."""
    return call(kernels.matmul, left.T.operand, right.operand, leaves=b.leaves, bf16=b.bf16)


def _parameter_gradients(
    b: Builder, site: Site, left: View, right: View, dy: View
) -> list[Gradient]:
    weight = tree_of_products(b, left, right)
    bias = call(kernels.column_sums, dy, leaves=b.leaves)
    return [DenseGradient(each) for each in (weight, bias)[: len(site.inputs) - 1]]


def _require_linear(types: Sequence[Type], inputs_axis: int) -> int:
    """Checks the input, weight and bias of a linear layer. Returns the number of outputs."""
    x, weight, *bias = types
    require(weight.parameter and len(weight.shape) == 2, "A layer's weight must be a matrix.")
    inputs, outputs = weight.shape[inputs_axis], weight.shape[1 - inputs_axis]
    require_dtype("The input of a linear layer", "float32", x)
    require(
        x.shape[-1:] == (inputs,),
        f"The layer takes {inputs} inputs on the last axis, but got a tensor of shape {x.shape}.",
    )
    require_inner_axis("A product over", x, len(x.shape) - 1)
    require(
        len(bias) <= 1 and all(kind.parameter and kind.shape == (outputs,) for kind in bias),
        f"The bias must be a parameter of shape ({outputs},), split like the layer's outputs.",
    )
    return outputs


class Linear(Op):
    """`x @ weight.T + bias`. If the weight's rows are split, so is the result's last axis."""

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [None, *[types[1].split] * (len(types) - 1)]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, weight, *bias = types
        shape = (*x.shape[:-1], _require_linear(types, 1))
        require(
            all(kind.padded == weight.padded for kind in bias),
            "A layer's weight and bias must both be padded, or neither.",
        )
        split = None if weight.split is None else len(shape) - 1
        return Type(shape, x.dtype, x.batch, split, weight.padded)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return len(result.shape) > 2

    def lower(self, b: Builder, site: Site) -> Lowered:
        x, weight = b.rows(site.inputs[0]), b.weights[site.types[1].parameter]
        out = _product(b, x, weight.T, [bias.at(0, 0) for bias in site.inputs[2:]])

        def backward(dy: View) -> list[Gradient]:
            dy = b.rows(dy)
            dx: Gradient = ColumnTerm(dy, weight)
            if site.type.split is None:
                dx = _product(b, dy, weight).reshape(*site.inputs[0].shape)
            return [dx, *_parameter_gradients(b, site, dy, b.remade(x), dy)]

        return out.reshape(*b.shape(site.type)), backward


class RowLinear(Op):
    """`x @ weight + bias`, where the summed axis is split. The bias comes once, after the tree."""

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [len(types[0].shape) - 1, 0, None][: len(types)]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, weight, *_ = types
        shape = (*x.shape[:-1], _require_linear(types, 0))
        require(not weight.padded, "A row-parallel layer's weight can't be padded.")
        if x.padded:
            raise Refused("A row-parallel layer can't take a padded input. Use nn.gather first.")
        return Type(shape, x.dtype, x.batch)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return len(result.shape) > 2

    def lower(self, b: Builder, site: Site) -> Lowered:
        x, weight = b.rows(site.inputs[0]), b.weights[site.types[1].parameter]
        shape = x.shape[0], weight.shape[1]
        biases = [bias.at(0, 0).insert(0).stretch(shape) for bias in site.inputs[2:]]
        out = split_product(b, site.label, [(x, weight)], biases)

        def backward(dy: View) -> list[Gradient]:
            dy = b.rows(dy)
            dx = _product(b, dy, weight.T).reshape(*site.inputs[0].shape)
            return [dx, *_parameter_gradients(b, site, b.remade(x), dy, dy)]

        return out.reshape(*b.shape(site.type)), backward


def _products(out: Array, left: Array, right: Array, bf16: bool) -> None:
    for index in np.ndindex(out.shape[:-2]):
        kernels.matmul(out[index], left[index], right[index], bf16=bf16)


class Matmul(Op):
    """Products over the last two axes, each one chain. The axes before them broadcast."""

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return broadcast_splits(types, keep=2)

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, y = types
        require_dtype("The inputs of matmul", "float32", x, y)
        require(
            min(len(x.shape), len(y.shape)) >= 2 and x.shape[-1] == y.shape[-2],
            f"Can't multiply matrices of shapes {x.shape} and {y.shape}.",
        )
        require_inner_axis("A product over", y, len(y.shape) - 2)
        rows = x._replace(shape=(*x.shape[:-1], 1))
        return broadcast([rows, y._replace(shape=(*y.shape[:-2], 1, y.shape[-1]))])

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        if len(result.shape) > 3:
            return same_at_every_position(types, result)
        return len(result.shape) == 3 and bool(types[0].batch) and not types[1].batch

    def lower(self, b: Builder, site: Site) -> Lowered:
        leading = b.shape(site.type)[:-2]
        x, y = (view.stretch((*leading, *view.shape[-2:])) for view in site.inputs)

        def multiply(left: View, right: View) -> View:
            out = b.new((*left.shape[:-1], right.shape[-1]))
            b.call(_products, out.result, left.operand, right.operand, b.bf16)
            return out

        def backward(dy: View) -> list[Gradient]:
            gradients = multiply(dy, y.T), multiply(x.T, dy)
            dx, dw = (unbroadcast(b, site, i, each, keep=2) for i, each in enumerate(gradients))
            if (
                len(site.types[1].shape) == 2
                and math.prod(leading) == b.leaves
                and site.type.split is None
            ):
                return [dx, ProductTerm(dw, b.rows(x), b.rows(dy))]
            return [dx, dw]

        return multiply(x, y), backward


def check_ids(ids: Array, count: int, what: str) -> None:
    if ids.min() < 0 or ids.max() >= count:
        bad = ids[(ids < 0) | (ids >= count)][0]
        hint = " To skip those, pass ignore_index=-100 to cross_entropy." if bad == -100 else ""
        raise Refused(f"{what} must be from 0 to {count - 1}, but the batch has {bad}.{hint}")


def _look_up(out: Array, ids: Array, table: Array, first: int, count: int, what: str) -> None:
    """Rows of `table`, which starts at id `first`, plus 0. Zeros stand for the rows it lacks."""
    check_ids(ids, count, what)
    rows, table = ids.reshape(-1) - first, table.reshape(-1, out.shape[1])
    kernels.add(out, [table.take(rows, axis=0, mode="clip")])
    if first or len(table) < count:
        out[(rows < 0) | (rows >= len(table))] = 0


@cache
def _paths(leaves: int) -> tuple[int, ...]:
    """Each leaf's way down the tree, one bit a level, with 0 for the levels that it lacks."""
    if leaves == 1:
        return (0,)
    depth, paths = (leaves - 1).bit_length(), []
    for side, half in enumerate(Span(0, leaves).halves()):
        lacking = depth - 1 - (half.size - 1).bit_length()
        paths += [side << (depth - 1) | path << lacking for path in _paths(half.size)]
    return tuple(paths)


def _scatter(ids: Array, dy: Array, first: int, count: int) -> Sparse:
    """Each leaf adds up its own tokens' gradients in order, and the tree adds the leaves.

    A key is a row and a path. Dropping the last bit of every path takes one level of the tree.
    """
    depth, rows = (len(ids) - 1).bit_length(), ids.astype(np.int64) - first
    keys = np.where(rows < count, rows << depth | np.array(_paths(len(ids)))[:, None], -1).ravel()
    for _ in range(depth + 1):
        distinct = np.unique(keys[keys >= 0])
        index = np.where(keys >= 0, np.searchsorted(distinct, keys), -1).astype(np.int32)
        sums = np.zeros((len(distinct), dy.shape[-1]), np.float32)
        if not len(distinct):
            break
        kernels.scatter_add(sums, index, dy)
        keys, dy = distinct >> 1, sums
    return distinct, sums


class Embedding(Op):
    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [None, types[1].split]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        ids, table = types
        require_dtype("The ids of an embedding", "int32", ids)
        require(table.parameter and len(table.shape) == 2, "An embedding must be a matrix.")
        return Type((*ids.shape, table.shape[1]), "float32", ids.batch)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return True

    def lower(self, b: Builder, site: Site) -> Lowered:
        kind, shape = site.types[1], b.shape(site.type)
        ids, table = b.packed(site.inputs[0]).reshape(-1), b.weights[kind.parameter]
        held, dim = table.shape
        first = 0 if kind.split is None else b.member * held
        look_up = partial(_look_up, count=kind.shape[0], what=f"The ids for {kind.parameter}")

        def part(span: Span) -> Call:
            lo, hi = (leaf * held // b.share for leaf in span)
            return call(look_up, ids, table.cut(0, lo, hi), first + lo)

        if kind.split is None or b.shares:
            out = b.new((ids.size, dim))
            with b.in_common():
                # With one axis, the table isn't divided along with the rows.
                b.rowwise(look_up, out.written, ids.insert(1), _whole(table).reshape(-1), 0)
        else:
            out = b.tree(site.label, (ids.size, dim), part)

        def backward(dy: View) -> list[Gradient]:
            by_leaf = ids.reshape(b.leaves, -1)
            return [None, SparseGradient(call(_scatter, by_leaf, b.rows(dy), first, held))]

        return out.reshape(*shape), backward
