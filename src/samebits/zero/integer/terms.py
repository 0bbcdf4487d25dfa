"""The calls that round a term: one leaf's gradient from one use of a parameter."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

from samebits.arithmetic import grouped, kernels
from samebits.arithmetic.kernels import Array
from samebits.arithmetic.oracle import Rounding
from samebits.calls.builder import Call
from samebits.calls.gradients import Writer
from samebits.calls.row_blocks import row_blocks, shorter_products
from samebits.zero.integer.operations import by_row

SumsFor = Callable[[slice], Array]


class Rounded(NamedTuple):
    """Once its `calls` are made, the term's `rows` have been rounded into `sums`."""

    rows: slice
    sums: Array
    calls: list[Callable[[], object]]


def rounded(
    writer: Writer,
    shape: tuple[int, ...],
    sums_for: SumsFor,
    rounding: Rounding,
    scratch: Array,
    most_rows: int,
) -> Iterator[Rounded]:
    """A dense term of that `shape`, in order, and where it can be cut `most_rows` at a time.

    A product rounds its own result. Other gradients go whole through the float32 `scratch`.
    """
    gradient = writer.gradient
    if len(shape) == 2 and (blocks := row_blocks(gradient)):
        for rows, before, product in blocks:
            calls = [each.bind() for each in before]
            for part in _product(product, rows.start, sums_for, rounding, most_rows):
                yield part._replace(calls=calls + part.calls)
                calls = []
    elif gradient.function is grouped.weight_gradient:
        yield from _experts(gradient, sums_for, rounding, most_rows)
    else:
        rows = slice(0, shape[0])
        sums = by_row(sums_for(rows))
        x = scratch[: sums.size].reshape(sums.shape)
        adding = kernels.add_rounded.bind(sums, rounding.flags, x, *rounding[1:])
        yield Rounded(rows, sums, [writer(x, ()), adding])


def round_touched(sums: Array, rows: Array, values: Array, rounding: Rounding) -> None:
    """Rounds a sparse term into `sums`, which like its `values` has only those `rows`."""
    some = _of_rows(rounding, rows)
    kernels.add_rounded(by_row(sums), some.flags, values.reshape(by_row(sums).shape), *some[1:])
    rounding.flags[rows] = some.flags


def _product(
    product: Call, start: int, sums_for: SumsFor, rounding: Rounding, most_rows: int
) -> Iterator[Rounded]:
    is_short = len(product.args[0]) <= most_rows
    for each in [product] if is_short else shorter_products(product, most_rows):
        left, right = each.args
        rows = slice(start, start + len(left))
        sums = sums_for(rows)
        options = {key: value for key, value in each.options.items() if key != "sums"}
        adding = kernels.matmul_rounded.bind(sums, left, right, _of_rows(rounding, rows), **options)
        yield Rounded(rows, sums, [adding])
        start = rows.stop


def _experts(
    gradient: Call, sums_for: SumsFor, rounding: Rounding, most_rows: int
) -> Iterator[Rounded]:
    dy, x, chosen, experts, own, *rest = gradient.args
    outputs = dy.shape[-1]
    at_once = max(1, most_rows // outputs)
    for first in range(0, len(own), at_once):
        some = own[first : first + at_once]
        rows = slice(first * outputs, (first + len(some)) * outputs)
        sums = sums_for(rows)
        adding = partial(grouped.add_weight_gradient, sums, _of_rows(rounding, rows))
        yield Rounded(rows, sums, [partial(adding, dy, x, chosen, experts, some, *rest)])


def _of_rows(rounding: Rounding, rows: Array | slice) -> Rounding:
    return rounding._replace(flags=rounding.flags[rows], quanta=rounding.quanta[rows])
