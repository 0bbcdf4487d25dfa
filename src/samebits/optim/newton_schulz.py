"""`muon.orthogonalize` in tiles, which any process that shares the arrays can compute.

No sum crosses a tile, so their size changes no bit. Two of an iteration's three products are
symmetric, bit for bit, and only their upper tiles are computed. A product's right operand is packed
once for all its tiles, which can therefore be thin strips that follow the diagonal closely.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from samebits.arithmetic import kernels, oracle, panels
from samebits.arithmetic.kernels import Array
from samebits.arithmetic.precision import Format
from samebits.optim import muon

Tile = tuple[slice, slice]
_AT_ONCE = 1 << 19  # elements that a tile normalizes or packs
_ASPECT = 8  # a tile of the new X is up to this many times as wide as it is high
_LEAST_STRIPS = 8  # of a symmetric product, which then computes an eighth more than half


class Phase(NamedTuple):
    """Tiles that may be computed in any order, once the phase before is finished."""

    compute: Callable[[slice, slice], None]
    tiles: Sequence[Tile]
    flops: int


class _Product:
    """`left @ right` in tiles, with the panels of `right` in `room`. All are packed first."""

    def __init__(self, left: Array, right: Array, room: Array, operands: Format) -> None:
        self._left, self._right = left, right
        self._format = oracle.product_format([(left, right)], 1, operands)
        shape = panels.shape(right.shape[1], [len(right)], 1, self._format)
        self._panels = room[: math.prod(shape)].reshape(shape)

    def pack(self, _: slice, j: slice) -> None:
        kernels.pack(self._panels_of(j), [self._right[:, j].T], True, 1, self._format)

    def tile(self, out: Array, i: slice, j: slice, addends: Sequence[Array] = ()) -> None:
        left, right, packed = self._left[i], self._right[:, j], self._panels_of(j)
        kernels.matmul(out, left, right, 1, addends, self._format, right_panels=packed)

    def _panels_of(self, columns: slice) -> Array:
        return self._panels[columns.start // panels.LINES : -(-columns.stop // panels.LINES)]


def flops(shape: Sequence[int]) -> int:
    """The operations that orthogonalize a matrix, with only half of each symmetric product."""
    short, long = sorted(shape)
    return muon.ITERATIONS * short * short * (3 * long + short)


def scratch_elements(shape: Sequence[int]) -> int:
    """How many bfloat16 values of scratch memory `phases` needs."""
    return sum(_scratch_sizes(shape))


def _scratch_sizes(shape: Sequence[int]) -> list[int]:
    """Sizes of the panels, the rows' squares, a second X, its Gram matrix and the polynomial."""
    short, long = sorted(shape)
    # Panels in int8 are smaller, from the depth at which a product is in int8.
    packed = max(math.prod(panels.shape(n, [k], 1, Format.BF16)) for n, k in (shape, shape[::-1]))
    return [2 * packed, 2 * shape[0], short * long, short * short, short * short]


def upper_tiles(shape: Sequence[int], height: int) -> list[Tile]:
    """Strips of a symmetric product, each from the diagonal to the right edge."""
    short = min(shape)
    strips = _cuts(short, min(height, short // _LEAST_STRIPS))
    return [(strip, slice(strip.start, short)) for strip in strips]


def phases(
    matrix: Array, scratch: Array, height: int, operands: Format, coarser: int = 1
) -> list[Phase]:
    """What orthogonalizes `matrix` in place, in tiles of about that `height` at most.

    Those that follow no diagonal are so many times `coarser`, for threads of one interpreter.
    """
    (rows, columns), short = matrix.shape, min(matrix.shape)
    ends = np.cumsum(_scratch_sizes(matrix.shape))
    room, squares, other, gram, polynomial, _ = np.split(scratch, ends)
    squares, other = squares.view(np.float32), other.reshape(matrix.shape)
    gram, polynomial = gram.reshape(short, short), polynomial.reshape(short, short)
    wide = muon.is_wide(matrix.shape)

    def square_rows(i: slice, _: slice) -> None:
        kernels.row_sums(squares[i], matrix[i], matrix[i])

    def normalize(i: slice, _: slice) -> None:
        muon.normalize(other[i], matrix[i], squares)

    def multiply_lines(product: _Product, i: slice, j: slice) -> None:
        product.tile(gram[i, j], i, j)
        _mirror(gram, i, j)

    def combine(iteration: int, product: _Product, i: slice, j: slice) -> None:
        square = np.empty(gram[i, j].shape, np.float32)
        product.tile(square, i, j)
        muon.polynomial(polynomial[i, j], gram[i, j], square, iteration)
        _mirror(polynomial, i, j)

    def advance(new: Array, x: Array, product: _Product, i: slice, j: slice) -> None:
        product.tile(new[i, j], i, j, addends=[x[i, j]])

    def multiplying(
        left: Array, right: Array, compute: Callable[..., None], tiles: list[Tile], flops: int
    ) -> list[Phase]:
        product = _Product(left, right, room.view(np.float32), operands)
        at_once = coarser * _AT_ONCE // len(right)
        to_pack = [(slice(None), j) for j in _cuts(right.shape[1], at_once)]
        return [
            Phase(product.pack, to_pack, right.size),
            Phase(partial(compute, product), tiles, flops),
        ]

    strips = [(each, slice(None)) for each in _cuts(rows, _AT_ONCE // columns)]
    upper = upper_tiles(matrix.shape, height)
    side = coarser * height
    every = [(i, j) for j in _cuts(columns, _ASPECT * side) for i in _cuts(rows, side)]
    found = [Phase(square_rows, strips, matrix.size), Phase(normalize, strips, matrix.size)]
    x, new = other, matrix
    for iteration in range(muon.ITERATIONS):  # an odd number, so the last X is in `matrix`
        lines = x if wide else x.T
        left, right = (polynomial, x) if wide else (x, polynomial)
        found += multiplying(lines, lines.T, multiply_lines, upper, short * matrix.size)
        found += multiplying(gram, gram, partial(combine, iteration), upper, short**3)
        found += multiplying(left, right, partial(advance, new, x), every, 2 * short * matrix.size)
        x, new = new, x
    return found


def _mirror(symmetric: Array, i: slice, j: slice) -> None:
    if i != j:
        symmetric[j, i] = symmetric[i, j].T


def _cuts(size: int, most: int) -> list[slice]:
    """Nearly equal ranges, which begin on cache lines and on the kernel's own tiles."""
    count = -(-size // max(most, 1))
    each = -(-size // count // 32) * 32
    return [slice(start, start + each) for start in range(0, size, each)]
