"""A weight's gradient as products for some of its rows at a time, so that little exists at once."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.arithmetic.precision import Format
from samebits.calls.builder import Call


class RowBlock(NamedTuple):
    """The `product` gives these `rows`, once the calls `before` it have made its left operand."""

    rows: slice
    before: Sequence[Call]
    product: Call


def in_row_blocks(
    out: Array, blocks: Sequence[Sequence[Call]], sums: Format, addends: Sequence[Array] = ()
) -> None:
    """Makes each block's calls in turn. The last is a `kernels.matmul`, without its `out`."""
    for rows, before, product in _with_rows(blocks):
        for each in before:
            each.bind()()
        product.bind(out[rows], addends=[addend[rows] for addend in addends], sums=sums)()


def row_blocks(gradient: Call) -> list[RowBlock]:
    """One for a plain product, and none for a gradient that isn't made of products."""
    if gradient.function is in_row_blocks:
        return list(_with_rows(*gradient.args))
    return list(_with_rows([[gradient]])) if gradient.function is kernels.matmul else []


def shorter_products(product: Call, rows: int) -> Iterator[Call]:
    """The same values, so many rows at a time. Panels of the left operand can't be cut."""
    left, right = product.args
    options = {key: value for key, value in product.options.items() if key != "left_panels"}
    for start in range(0, len(left), rows):
        yield replace(product, args=(left[start : start + rows], right), options=options)


def _with_rows(blocks: Sequence[Sequence[Call]]) -> Iterator[RowBlock]:
    start = 0
    for *before, product in blocks:
        stop = start + len(product.args[0])
        yield RowBlock(slice(start, stop), before, product)
        start = stop
