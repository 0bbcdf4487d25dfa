"""Where the documents of packed rows begin and end. A document is a run of equal numbers."""

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.calls.builder import Builder
from samebits.calls.views import View


def positions(b: Builder, sequences: int, length: int, documents: View | None) -> View:
    """Each token's position in its document, or without any, in its sequence."""
    if documents is None:
        return b.positions(sequences, length)
    out = b.new((sequences, length), np.int32)
    b.call(_restart, out.written, b.packed(documents).reshape(sequences, length))
    return out


def spans(b: Builder, positions: View, window: int) -> View:
    """The keys in each query's document and window: the first, and the one after the last."""
    out = b.new((2, *positions.shape), np.int32)
    b.call(_in_the_row, out.written, positions, window)
    return out


def _restart(out: Array, documents: Array) -> None:
    at = np.arange(out.shape[1], dtype=np.int32)
    out[:, 0] = 0
    out[:, 1:] = np.where(documents[:, 1:] != documents[:, :-1], at[1:], 0)
    out[...] = at - np.maximum.accumulate(out, 1)


def _in_the_row(out: Array, positions: Array, window: int) -> None:
    length = positions.shape[1]
    at, reach = np.arange(length), window or length
    out[0] = at - np.minimum(positions, reach - 1)
    ends = np.where(np.roll(positions, -1, 1) == 0, at + 1, length)
    out[1] = np.minimum(np.minimum.accumulate(ends[:, ::-1], 1)[:, ::-1], at + reach)
