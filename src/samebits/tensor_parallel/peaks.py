"""Takes the peak of each token's gradient out of an output layer's product in int8.

A **peak** is the first entry of largest magnitude in a row of the logits' gradient. After a
cross-entropy that is the target's entry, which is as large as all the others together. Quantized
with them, it would round them away, and pass on the noise of its row of the weight.
So the input's gradient gets that term exactly, as an addend. See journal/int8-full.md.
"""

import numpy as np

from samebits.arithmetic.floats import BF16, Array, widened
from samebits.calls.builder import Builder
from samebits.calls.views import View
from samebits.tensor_parallel.collectives import all_gather_stacked
from samebits.tensor_parallel.embedding import table_rows

_MAGNITUDE = 0x7FFF  # of a bfloat16. As integers, these bits are in order, with NaN above all.
_CHUNK = 1 << 16  # entries that stay in cache


def take_peaks(b: Builder, label: str, dy: View, weight: View, split: bool) -> tuple[View, View]:
    """Returns `dy` with zeros for its peaks, and each peak times its row of the weight."""
    tokens, held = dy.shape
    first, classes = (b.tp_rank * held, b.tp_size * held) if split else (0, held)
    rest = b.rounded(dy, to_overwrite=True)
    own = b.new((2, tokens), np.int32)
    b.call(_find_peaks, own.written, rest, first)
    found = all_gather_stacked(b, f"{label}.peaks", own) if split else own.insert(0)
    columns, peaks = b.new((tokens,), np.int32), b.new((tokens, 1))
    b.call(_take_largest, columns.written, peaks.written, rest.written, found, first)
    rows = table_rows(b, f"{label}.rows", columns, weight, split, classes, "The peaks' columns")
    with b.in_common():
        return rest, b.map(np.multiply, rows, peaks.stretch(rows.shape))


def _find_peaks(out: Array, dy: Array, first: int) -> None:
    """The column and the bits of each row's peak, among this rank's columns from `first` on."""
    columns, bits = out
    step = max(1, _CHUNK // dy.shape[1])
    for start in range(0, len(dy), step):
        columns[start : start + step] = (dy[start : start + step] & _MAGNITUDE).argmax(1)
    bits[...] = dy[np.arange(len(dy)), columns]
    columns += first


def _take_largest(columns: Array, peaks: Array, dy: Array, found: Array, first: int) -> None:
    """Chooses among the peaks that all ranks have `found`, and clears those that this one holds."""
    tokens = np.arange(len(dy))
    ranks = (found[:, 1] & _MAGNITUDE).argmax(0)
    columns[...] = found[ranks, 0, tokens]
    peaks[:, 0] = widened(found[ranks, 1, tokens].astype(BF16))
    is_own = (first <= columns) & (columns < first + dy.shape[1])
    dy[tokens[is_own], columns[is_own] - first] = 0
