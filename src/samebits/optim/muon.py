"""Muon: momentum, made nearly orthogonal. docs/canonical-order/step.md defines each rounding.

A step has three parts. `direction` and `Muon.update` treat each row by itself, so owners run them
on their shards. Between them `orthogonalize` needs the whole matrix. It is the definition, which
the reference runs, and `newton_schulz` gives the same bits in tiles.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import F32
from samebits.arithmetic.kernels import Array
from samebits.arithmetic.precision import Format
from samebits.config import Optimizer
from samebits.optim.rule import Rates

ITERATIONS = 5
_A, _B, _C = 3.4445, -4.7750, 2.0315  # of X = a X + (b G + c G G) X, where G = X X^T
_LEAST_NORM = 1e-7
_ADAMW_RMS = 0.2  # about how large AdamW's updates are, so that one learning rate suits both


@dataclass(frozen=True, slots=True)
class Muon:
    """For a matrix whose longer side is `side`. Its `gradient` is what `orthogonalize` left."""

    side: int
    moments = 1

    def update(
        self,
        settings: Optimizer,
        rates: Rates,
        state: Sequence[Array],
        gradient: Array,
        copy: Array | None,
    ) -> None:
        scale = _ADAMW_RMS * math.sqrt(self.side) * _power_of_a(ITERATIONS)
        numbers = {"scale": scale, "lr": rates.lr, "weight_decay": rates.weight_decay}
        # Without momentum, SGD's decay is the decoupled one, and any finite velocity counts as 0.
        wide = kernels.widened(gradient)
        kernels.sgd(state[0], wide, wide, copy, momentum=0.0, **numbers)


def direction(
    out: Array | None, buffer: Array, gradient: Array, scale: float, momentum: float
) -> None:
    """Add a gradient to the momentum `buffer`, and write Nesterov's step to the bfloat16 `out`."""
    scale *= 1.0 - momentum
    ahead = gradient * F32(scale)
    numbers = {"scale": scale, "lr": -momentum, "weight_decay": 0.0}
    kernels.sgd(ahead, buffer, gradient, out, momentum=momentum, **numbers)


def orthogonalize(matrix: Array, operands: Format) -> None:
    """Newton-Schulz on a bfloat16 matrix, in place. The result lacks the factor a^ITERATIONS.

    Leaving each iteration's factor out lets the last product take X as a plain addend.
    """
    squares = np.empty(len(matrix), F32)
    kernels.row_sums(squares, matrix, matrix)
    normalize(matrix, matrix, squares)
    x = matrix if is_wide(matrix.shape) else np.ascontiguousarray(matrix.T)
    gram = np.empty((len(x), len(x)), kernels.BF16)
    square = np.empty(gram.shape, F32)
    for iteration in range(ITERATIONS):
        kernels.matmul(gram, x, x.T, operands=operands)
        kernels.matmul(square, gram, gram, operands=operands)
        polynomial(gram, gram, square, iteration)
        before = x.copy()
        kernels.matmul(x, gram, before, addends=[before], operands=operands)
    matrix[:] = x if is_wide(matrix.shape) else x.T


def is_wide(shape: Sequence[int]) -> bool:
    """Whether the Gram matrix is that of the rows. It is always the smaller one."""
    return shape[0] <= shape[1]


def normalize(out: Array, rows: Array, squares: Array) -> None:
    """Some rows over the whole matrix's norm. `squares` has every row's sum of squares."""
    norm = max(math.sqrt(math.fsum(squares.tolist())), _LEAST_NORM)
    wide = kernels.widened(rows)
    wide *= F32(1.0 / norm)
    kernels.convert(out, wide)


def polynomial(out: Array, gram: Array, square: Array, iteration: int) -> None:
    """(b G + c G G) / a, for an X that lacks a^iteration. It overwrites the float32 `square`."""
    lacking = _power_of_a(2 * iteration)
    linear = kernels.widened(gram)
    linear *= F32(_B / _A * lacking)
    square *= F32(_C / _A * lacking * lacking)
    kernels.add(out, [linear, square])


def _power_of_a(exponent: int) -> float:
    return math.prod([_A] * exponent)  # `**` is the C library's, which may differ between hosts
