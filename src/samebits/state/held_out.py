"""The held-out loss. Rows' losses are added exactly, so no order or layout can change it."""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple, Protocol

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.arithmetic.tree import Span
from samebits.config import Evaluation
from samebits.data import Dataset
from samebits.graph.graph import Graph
from samebits.optim.clipping import UNITS, add_squares


class RowScorer(Protocol):
    def run(
        self, batch: Mapping[str, Array], before_use: Callable[[str], None] | None = None
    ) -> Sequence[tuple[Array, Array]]:
        """For each kind of loss, every row's summed loss and its number of targets."""


class Total(NamedTuple):
    """Some rows' summed loss in units of 2^-149, or None if not finite; and their targets."""

    units: int | None = 0
    targets: int = 0

    @property
    def mean(self) -> float:
        """A float32. It is NaN if a loss was not finite, or if no target counts."""
        if self.units is None or not self.targets:
            return math.nan
        return float(np.float32(self.units / (UNITS * self.targets)))


def add(parts: Iterable[Total]) -> Total:
    parts = list(parts)
    return Total(add_squares(part.units for part in parts), sum(part.targets for part in parts))


def is_due(evaluation: Evaluation, step: int, last: int) -> bool:
    return step % evaluation.every == 0 or step == last


def rows_used(graph: Graph, dataset: Dataset, batches: int) -> int:
    """How many rows, from the first, the loss in a run's log is taken over."""
    return min(len(dataset), batches * graph.batch)


def score(
    scorer_for: Callable[[int], RowScorer],
    dataset: Dataset,
    rows: Span,
    leaf_rows: int,
    before_use: Callable[[str], None] | None = None,
) -> list[Total]:
    """A total over `rows` for each loss that the scorer gives."""
    # A program takes whole leaves. Copies of the last row fill them out, and are not counted.
    size = -(-rows.size // leaf_rows) * leaf_rows
    indices = np.minimum(np.arange(rows.lo, rows.lo + size), rows.hi - 1)
    totals = []
    for sums, counts in scorer_for(size).run(dataset.read(indices), before_use):
        losses = sums[: rows.size].tolist()
        units = add_squares(int(x * UNITS) if math.isfinite(x) else None for x in losses)
        totals.append(Total(units, int(counts[: rows.size].sum())))
    return totals
