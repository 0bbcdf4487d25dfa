"""The held-out loss. Rows' losses are added exactly, so no order or layout can change it."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Protocol

import numpy as np
from msgspec.structs import replace

from samebits.arithmetic.floats import Array
from samebits.arithmetic.tree import Span
from samebits.config import Evaluation
from samebits.data import Dataset
from samebits.graph.graph import Graph
from samebits.results import metrics
from samebits.results.metrics import Metrics, Total
from samebits.results.record import StepRecord


class RowScorer(Protocol):
    def run(
        self, batch: Mapping[str, Array], before_use: Callable[[str], None] | None = None
    ) -> Sequence[tuple[Array, Array]]:
        """For each kind of loss, every row's summed loss and its number of targets."""


def is_due(evaluation: Evaluation, step: int, last: int) -> bool:
    return step % evaluation.every == 0 or step == last


def rows_used(graph: Graph, dataset: Dataset, batches: int) -> int:
    """How many rows, from the first, the loss in a run's log is taken over."""
    return min(len(dataset), batches * graph.batch)


def leaves(graph: Graph, rows: Iterable[int]) -> list[tuple[int, Span]]:
    """Each leaf's set and rows, if so many `rows` of each set are used."""
    return [
        (number, Span(first, min(first + graph.leaf_rows, end)))
        for number, end in enumerate(rows)
        for first in range(0, end, graph.leaf_rows)
    ]


def score(
    scorer_for: Callable[[int], RowScorer],
    dataset: Dataset,
    rows: Span,
    leaf_rows: int,
    before_use: Callable[[str], None] | None = None,
) -> list[Total]:
    """A total over `rows` for each loss that the scorer gives."""
    batch, size = whole_leaves(dataset, rows, leaf_rows)
    return totals(scorer_for(size).run(batch, before_use), rows)


def whole_leaves(dataset: Dataset, rows: Span, leaf_rows: int) -> tuple[Mapping[str, Array], int]:
    """A batch, and its size. Copies of the last row fill out the last leaf."""
    size = -(-rows.size // leaf_rows) * leaf_rows
    indices = np.minimum(np.arange(rows.lo, rows.lo + size), rows.hi - 1)
    return dataset.read(indices), size


def totals(scored: Iterable[tuple[Array, Array]], rows: Span) -> list[Total]:
    """The totals of a scorer's results for `whole_leaves`, without the copied rows."""
    return [metrics.of_rows(sums[: rows.size], counts[: rows.size]) for sums, counts in scored]


def names(graph: Graph) -> list[str]:
    """The names of the totals from a scorer with metrics."""
    return ["loss", *(each.name for each in graph.metrics)]


def means(graph: Graph, sums: Mapping[str, Total]) -> Metrics:
    found = {"loss": mean_loss(graph, sums.get("loss", Total()), sums)}
    found |= metrics.means(graph, sums, prefix="")
    return {name: metrics.if_finite(mean) for name, mean in found.items()}


def with_scores(record: StepRecord, scores: Mapping[str, Metrics]) -> StepRecord:
    """`scores` has each set's `means`, by its name in `Job.scored_sets`."""
    found = {f"{x}/{name}": value for x in scores for name, value in scores[x].items()}
    eval_loss = found.pop("eval/loss", None)
    return replace(record, eval_loss=eval_loss, metrics=record.metrics | found)


def mean_loss(graph: Graph, loss: Total, sums: Mapping[str, Total]) -> float:
    return loss.over(metrics.divisor(graph, sums, loss.targets, prefix=""))
