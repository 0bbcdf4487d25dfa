"""The step loop. A cluster's ranks, a replay and the reference trainer all run this one."""

import math
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from samebits.config import Evaluation
from samebits.data import Dataset
from samebits.job import Job
from samebits.state import held_out
from samebits.state.record import StepRecord


class StepPart(NamedTuple):
    """A step as one rank saw it. Where state is sharded, the record has no digest yet."""

    record: StepRecord
    partial_digest: bytes = b""  # of this rank's shard
    flags: int = 0


def take_steps(
    job: Job,
    steps: range,
    take_step: Callable[[int], StepPart],
    evaluate: Callable[[Dataset, int], float],
    evaluation: Evaluation | None = None,
) -> Iterator[StepPart]:
    """Each step, with its held-out loss where one is due. The caller logs, saves and stops.

    A step's time runs from the end of the one before, so it includes what the caller did.
    """
    began, last = time.perf_counter(), job.spec.train.steps
    for step in steps:
        part, loss = take_step(step), math.nan
        if evaluation and job.held_out is not None and held_out.is_due(evaluation, step, last):
            loss = evaluate(job.held_out, evaluation.batches)
        ended = time.perf_counter()
        eval_loss = loss if math.isfinite(loss) else None
        yield part._replace(record=replace(part.record, seconds=ended - began, eval_loss=eval_loss))
        began = ended
