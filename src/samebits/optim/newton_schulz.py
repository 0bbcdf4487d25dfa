"""`muon.orthogonalize` in tiles, which any process that shares the arrays can compute.

No sum crosses a tile, so their size changes no bit. Two of an iteration's three products are
symmetric, bit for bit, and only their upper tiles are computed.
"""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import combinations_with_replacement, product
from typing import NamedTuple

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.kernels import Array
from samebits.arithmetic.precision import Format
from samebits.optim import muon

Tile = tuple[slice, slice]
_NORMALIZED_AT_ONCE = 1 << 18  # elements
_multiply = partial(kernels.matmul, operands=Format.BF16)


class Phase(NamedTuple):
    """Tiles that may be computed in any order, once the phase before is finished."""

    compute: Callable[[slice, slice], None]
    tiles: Sequence[Tile]
    flops: int


def flops(shape: Sequence[int]) -> int:
    """With only half of each symmetric product."""
    short, long = sorted(shape)
    return muon.ITERATIONS * short * short * (3 * long + short)


def scratch_elements(shape: Sequence[int]) -> int:
    """In bfloat16: each row's float32 squares, a second X, its Gram matrix and the polynomial."""
    return 2 * shape[0] + shape[0] * shape[1] + 2 * min(shape) ** 2


def upper_tiles(shape: Sequence[int], side: int) -> list[Tile]:
    return list(combinations_with_replacement(_cuts(min(shape), side), 2))


def phases(matrix: Array, scratch: Array, side: int) -> list[Phase]:
    """What orthogonalizes `matrix` in place, in tiles of about that `side`."""
    (rows, columns), short = matrix.shape, min(matrix.shape)
    ends = np.cumsum([2 * rows, matrix.size, short * short, short * short])
    squares, other, gram, polynomial, _ = np.split(scratch, ends)
    squares, other = squares.view(np.float32), other.reshape(matrix.shape)
    gram, polynomial = gram.reshape(short, short), polynomial.reshape(short, short)
    wide = muon.is_wide(matrix.shape)

    def square_rows(i: slice, _: slice) -> None:
        kernels.row_sums(squares[i], matrix[i], matrix[i])

    def normalize(i: slice, _: slice) -> None:
        muon.normalize(other[i], matrix[i], squares)

    def multiply_lines(lines: Array, i: slice, j: slice) -> None:
        _multiply(gram[i, j], lines[i], lines[j].T)
        _mirror(gram, i, j)

    def combine(iteration: int, i: slice, j: slice) -> None:
        square = np.empty(gram[i, j].shape, np.float32)
        _multiply(square, gram[i], gram[:, j])
        muon.polynomial(polynomial[i, j], gram[i, j], square, iteration)
        _mirror(polynomial, i, j)

    def advance(new: Array, x: Array, i: slice, j: slice) -> None:
        left, right = (polynomial, x) if wide else (x, polynomial)
        _multiply(new[i, j], left[i], right[:, j], addends=[x[i, j]])

    strips = [(each, slice(None)) for each in _cuts(rows, _NORMALIZED_AT_ONCE // columns)]
    upper = upper_tiles(matrix.shape, side)
    every = list(product(_cuts(rows, side), _cuts(columns, side)))
    found = [Phase(square_rows, strips, matrix.size), Phase(normalize, strips, matrix.size)]
    x, new = other, matrix
    for iteration in range(muon.ITERATIONS):  # an odd number, so the last X is in `matrix`
        found += [
            Phase(partial(multiply_lines, x if wide else x.T), upper, short * matrix.size),
            Phase(partial(combine, iteration), upper, short**3),
            Phase(partial(advance, new, x), every, 2 * short * matrix.size),
        ]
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
