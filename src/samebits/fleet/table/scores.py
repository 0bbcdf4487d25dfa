"""Which steps are scored on held-out data, and the scores that a pass's leaves add up to."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from samebits.config import Evaluation
from samebits.fleet import decisions
from samebits.fleet.messages import LeafResult, NamedSums
from samebits.results import held_out
from samebits.results.record import StepRecord
from samebits.spec import Spec


class Scoring(NamedTuple):
    """`rows` has how many a pass uses of each of `Job.scored_sets`."""

    evaluation: Evaluation = Evaluation()
    rows: Mapping[str, int] = {}

    def is_due(self, spec: Spec, step: int) -> bool:
        return bool(self.rows) and held_out.is_due(self.evaluation, step, spec.train.steps)

    def scored(self, spec: Spec, record: StepRecord, results: Sequence[LeafResult]) -> StepRecord:
        parts: list[list[NamedSums]] = [[] for _ in self.rows]
        leaves = held_out.leaves(spec.graph, self.rows.values())
        for (number, _), result in zip(leaves, results, strict=True):
            parts[number].append(result.named)
        means = (held_out.means(spec.graph, decisions.added(each)) for each in parts)
        return held_out.with_scores(record, dict(zip(self.rows, means, strict=True)))
