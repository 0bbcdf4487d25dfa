"""Column- and row-parallel linear layers.

A column-parallel layer has no collective forward, and an all-reduce of its input's gradient
backward. A row-parallel layer has an all-reduce forward, and none backward.

These functions run once, at lowering: they append calls to the `Builder`, and each step replays
those. A row-parallel weight is stored as (inputs, outputs), so that every split is on axis 0.
"""

from collections.abc import Sequence

from samebits.arithmetic import kernels
from samebits.arithmetic.precision import Format
from samebits.arithmetic.tree import Span
from samebits.calls.builder import Builder, Call, call
from samebits.calls.site import ColumnTerm, DenseGradient, Gradient, Lowered, Site
from samebits.calls.views import View
from samebits.tensor_parallel.collectives import all_reduce
from samebits.tensor_parallel.grid import LEAST_ROWS, grid
from samebits.tensor_parallel.peaks import take_peaks

# What an element of a partial sum costs, written and read again, in bytes of operands read.
_PARTIAL_SUM_BYTES = 16


def column_parallel(b: Builder, site: Site) -> Lowered:
    """Each rank makes its own outputs. With a weight that isn't split, this is a plain layer."""
    x = b.rows(site.inputs[0])
    weight = b.weights[site.types[1].parameter]
    out = _product(b, x, weight.T, site.format, [bias.at(0, 0) for bias in site.inputs[2:]])

    def backward(dy: View) -> list[Gradient]:
        dy = b.rows(dy)
        dx: Gradient = ColumnTerm(dy, weight)  # one `joint_product` for all that read x
        if site.type.split is None:
            left = dy
            addends = list[View]()
            if site.exact_peaks:
                left, *addends = take_peaks(b, site.label, dy, weight, split=False)
            dx = _product(b, left, weight, site.format, addends).reshape(*site.inputs[0].shape)
        return [dx, *_parameter_gradients(b, site, dy, x, dy)]

    return out.reshape(*b.shape(site.type)), backward


def row_parallel(b: Builder, site: Site) -> Lowered:
    """Each rank multiplies its own inputs, and an all-reduce adds the partial results."""
    x = b.rows(site.inputs[0])
    weight = b.weights[site.types[1].parameter]
    shape = x.shape[0], weight.shape[1]
    biases = [bias.at(0, 0).insert(0).stretch(shape) for bias in site.inputs[2:]]
    out = split_product(b, site.label, [(x, weight)], site.format, biases)

    def backward(dy: View) -> list[Gradient]:
        dy = b.rows(dy)
        dx = _product(b, dy, weight.T, site.format).reshape(*site.inputs[0].shape)
        return [dx, *_parameter_gradients(b, site, x, dy, dy)]

    return out.reshape(*b.shape(site.type)), backward


def joint_product(
    b: Builder, op: str, layers: Sequence[tuple[View, View]], format: Format, exact_peaks: bool
) -> View:
    """The gradient of an input, from the `dy` and the weight of each column-parallel reader."""
    if not exact_peaks:
        return split_product(b, op, layers, format)
    pairs, addends = [], []
    for dy, weight in layers:
        rest, addend = take_peaks(b, op, dy, weight, split=True)
        pairs.append((rest, weight))
        addends.append(addend)
    return split_product(b, op, pairs, format, addends)


def split_product(
    b: Builder,
    op: str,
    pairs: Sequence[tuple[View, View]],
    format: Format,
    addends: Sequence[View] = (),
) -> View:
    """The sum of `left @ right` over `pairs`, whose inner axes are split, and then each addend.

    This is the all-reduce of a row-parallel layer's output, and of a column-parallel layer's input
    gradient. Leaf g of the tree accumulates slice g of the inner axis, for each pair in turn.
    """
    shape = (pairs[0][0].shape[0], pairs[0][1].shape[1])
    depth = sum(x.shape[1] for x, _ in pairs)
    if b.shares and b.passes.pool_operands and _pooling_pays(b, *shape, depth):
        return _pooled_product(b, shape, pairs, format, addends)

    def part(span: Span) -> Call:
        lefts, rights = [], []
        for left, right in pairs:
            width = right.shape[0] // b.share
            lefts.append(left.cut(1, span.lo * width, span.hi * width).operand(format))
            rights.append(right.cut(0, span.lo * width, span.hi * width).operand(format))
        return call(kernels.matmul, lefts, rights, leaves=span.size, operands=format)

    return all_reduce(b, op, shape, part, addends)


def _pooled_product(
    b: Builder,
    shape: tuple[int, int],
    pairs: Sequence[tuple[View, View]],
    format: Format,
    addends: Sequence[View],
) -> View:
    """The same bits with no partial sums, for ranks that share memory.

    They all-gather the left operands, and each takes the whole tree for a block of the result.
    """
    lefts = [b.shared((shape[0], x.shape[1] * b.tp_size)) for x, _ in pairs]
    for left, (x, _) in zip(lefts, pairs, strict=True):
        b.call(kernels.convert, b.own(left, 1).result, x.operand(format))
    out = b.new(shape)
    rights = [whole_matrix(weight) for _, weight in pairs]
    operands = ([x.operand(format) for x in side] for side in (lefts, rights))
    with b.in_common():
        options = {"leaves": b.grain, "addends": list(addends), "operands": format}
        b.rowwise(kernels.matmul, out.result, *operands, **options)
    return out


def _pooling_pays(b: Builder, rows: int, columns: int, depth: int) -> bool:
    """Whether `_pooled_product` moves fewer bytes than an all-reduce of partial sums."""
    down, over = grid(b.tp_size, rows, columns)
    lines = 2 * rows + b.tp_size * (rows / down + columns / over)
    operands = lines * depth * b.precision.linear.dtype.itemsize
    return rows >= LEAST_ROWS * b.tp_size and operands < _PARTIAL_SUM_BYTES * rows * columns


def whole_matrix(weight: View) -> View:
    """The matrix of which `weight` is this rank's rows."""
    return View.of(weight.buffer, (weight.buffer.size // weight.shape[1], weight.shape[1]))


def _product(
    b: Builder, left: View, right: View, format: Format, addends: Sequence[View] = ()
) -> View:
    out = b.new((left.shape[0], right.shape[1]))
    operands = left.operand(format), right.operand(format)
    b.rowwise(kernels.matmul, out.result, *operands, addends=list(addends), operands=format)
    return out


def tree_of_products(b: Builder, left: View, right: View, format: Format) -> Call:
    """The tree over the batch's leaves of `left.T @ right`."""
    operands = left.T.operand(format), right.operand(format)
    return call(kernels.matmul, *operands, leaves=b.leaves, operands=format)


def _parameter_gradients(
    b: Builder, site: Site, left: View, right: View, dy: View
) -> list[Gradient]:
    weight = tree_of_products(b, left, right, site.format)
    bias = call(kernels.column_sums, dy, leaves=b.leaves)
    return [DenseGradient(each) for each in (weight, bias)[: len(site.inputs) - 1]]
