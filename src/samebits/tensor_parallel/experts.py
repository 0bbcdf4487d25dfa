"""The linear layer of routed experts. Each TP rank holds whole experts.

A rank computes the weight gradients of its own experts. Ranks that share memory divide the other
products evenly, whichever experts the tokens chose, since each can read all of the weight. Ranks
on several hosts multiply by their own experts, with zeros for the rest, and all-reduce that.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from samebits.arithmetic import grouped, kernels
from samebits.arithmetic.floats import Array
from samebits.arithmetic.precision import Format
from samebits.arithmetic.tree import Span
from samebits.calls.builder import Builder, Call, call
from samebits.calls.site import DenseGradient, Gradient, Lowered, Site
from samebits.calls.views import View
from samebits.graph.ops.experts import Settings, by_choice
from samebits.tensor_parallel.collectives import all_reduce
from samebits.tensor_parallel.embedding import check_ids
from samebits.tensor_parallel.linear import whole_matrix


class _Product(NamedTuple):
    label: str
    format: Format
    summed: bool  # whether each token's results are added up


def expert_linear(b: Builder, site: Site) -> Lowered:
    experts, summed, *_ = Settings(*site.node.ints)
    chosen = b.rows(site.inputs[2])
    name = site.types[1].parameter
    x = _operand(b, site.inputs[0], site.format, by_token=not by_choice(site.types))
    weight = whole_matrix(b.weights[name]) if b.shares else b.weights[name]
    matrices = weight.reshape(experts // _hosts(b), -1, weight.shape[1])
    b.call(check_ids, chosen, experts, f"The experts chosen for {name}")
    out = _product(b, _Product(site.label, site.format, bool(summed)), x, matrices.T, chosen)

    def backward(dy: View) -> list[Gradient]:
        dy = _operand(b, dy, site.format, by_token=bool(summed))
        product = _Product(f"{site.label}.backward", site.format, not by_choice(site.types))
        dx = _product(b, product, dy, matrices, chosen).reshape(*site.inputs[0].shape)
        return [dx, DenseGradient(_weight_gradient(b, site.format, dy, x, chosen, experts)), None]

    return out.reshape(*b.shape(site.type)), backward


def _hosts(b: Builder) -> int:
    """How many divide the matrices between them. Ranks that share memory each read all."""
    return 1 if b.shares else b.tp_size


def _operand(b: Builder, x: View, format: Format, by_token: bool) -> View:
    """A token's row is gathered for each of its routes, so it pays to round it once before."""
    with b.in_common():
        x = b.rows(x)
        if not by_token or format is Format.FP32:
            return x
        rounded = b.new(x.shape, format.dtype)
        b.rowwise(kernels.convert, rounded.written, x.operand(format))
    return rounded


def _product(b: Builder, product: _Product, x: View, matrices: View, chosen: View) -> View:
    """A row for each route, or their sum for each token. No row's bits depend on another row."""
    held, inputs, outputs = matrices.shape
    experts = held * _hosts(b)
    most = min(chosen.size, grouped.MOST_ROWS)
    scratch = [b.new((most * inputs,)), b.new((1 if product.summed else most * outputs,))]
    arguments = x.operand(product.format), matrices, chosen, scratch, product
    new = b.shared if b.shares else b.new
    if b.shares or b.tp_size == 1:
        results = new((chosen.size, outputs))
        target = results.written if product.summed else results.result
        b.call(multiply_routes, target, *arguments, _own(b, chosen.size))
    else:

        def part(span: Span) -> Call:
            first = _own(b, experts).start
            each = experts // b.grain
            own = range(first + span.lo * each, first + span.hi * each)
            return call(_multiply_by_own_experts, *arguments, own, first, experts)

        results = all_reduce(b, product.label, (chosen.size, outputs), part)
    if not product.summed:
        return results
    tokens = chosen.shape[0]
    out, own = new((tokens, outputs)), _own(b, tokens) if b.shares else range(tokens)
    b.call(grouped.add_by_token, out.written, results, chosen, experts, own)
    return out


def _weight_gradient(
    b: Builder, format: Format, dy: View, x: View, chosen: View, experts: int
) -> Call:
    tokens = chosen.shape[0] // b.leaves
    levels = (b.leaves - 1).bit_length()
    outputs, inputs = dy.shape[1], x.shape[1]
    scratch = [b.new((size,)) for size in (tokens * outputs, tokens * inputs)]
    scratch.append(b.new((levels * outputs * inputs,)))
    dy, x, chosen = (each.reshape(b.leaves, -1, each.shape[1]) for each in (dy, x, chosen))
    operands = dy.operand(format), x.operand(format)
    own = _own(b, experts)
    return call(grouped.weight_gradient, *operands, chosen, experts, own, scratch, format)


def _own(b: Builder, count: int) -> range:
    return range(b.tp_rank * count // b.tp_size, (b.tp_rank + 1) * count // b.tp_size)


def multiply_routes(
    out: Array,
    x: Array,
    matrices: Array,
    chosen: Array,
    scratch: Sequence[Array],
    product: _Product,
    places: range,
) -> None:
    routes = grouped.Routes(chosen, len(matrices))
    grouped.products(out, x, matrices, routes, places, scratch, product.format, product.summed)


def _multiply_by_own_experts(
    out: Array,
    x: Array,
    matrices: Array,
    chosen: Array,
    scratch: Sequence[Array],
    product: _Product,
    own: range,
    first: int,
    experts: int,
) -> None:
    """`matrices` are those of the experts from the `first` on."""
    out.fill(0)
    places = range(np.count_nonzero(chosen < own.start), np.count_nonzero(chosen < own.stop))
    routes, by_expert = grouped.Routes(chosen, experts), dict(enumerate(matrices, first))
    grouped.products(out, x, by_expert, routes, places, scratch, product.format, product.summed)
