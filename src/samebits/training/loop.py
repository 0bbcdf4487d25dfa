"""The step loop. A cluster's ranks, a replay and the reference trainer all run this one."""

import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from samebits.config import Evaluation
from samebits.data import Dataset
from samebits.job import Job
from samebits.optim import schedules
from samebits.results import held_out
from samebits.results.metrics import Metrics
from samebits.results.record import StepRecord
from samebits.results.spot_checks import Round
from samebits.store.fed_rows import FedRows


class StepPart(NamedTuple):
    """A step as one rank saw it. Where state is sharded, the record has no digest yet."""

    record: StepRecord
    partial_digest: bytes = b""  # of this rank's shard
    flags: int = 0
    spot_checks: Round | None = None  # of the step before


def is_scored(job: Job, evaluation: Evaluation, step: int) -> bool:
    """Whether a held-out pass follows the step."""
    return bool(job.scored_sets) and held_out.is_due(evaluation, step, job.spec.train.steps)


def take_steps(
    job: Job,
    steps: range,
    take_step: Callable[[int], StepPart],
    evaluate: Callable[[Dataset, int], Metrics],
    evaluation: Evaluation | None = None,
) -> Iterator[StepPart]:
    """Each step, with its held-out scores where they are due. The caller logs, saves and stops.

    A step's time runs from the end of the one before, so it includes what the caller did.
    """
    began, spec = time.perf_counter(), job.spec
    for step in steps:
        part, scores = take_step(step), {}
        if evaluation and is_scored(job, evaluation, step):
            scores = {x: evaluate(rows, evaluation.batches) for x, rows in job.scored_sets.items()}
        ended = time.perf_counter()
        record = replace(
            held_out.with_scores(part.record, scores),
            seconds=ended - began,
            lr=schedules.learning_rate(spec, step),
            tokens_seen=spec.tokens_seen(step),
        )
        if isinstance(job.data, FedRows):
            record = replace(record, fed=job.data.hash_of(step))
        yield part._replace(record=record)
        began = ended
