"""A step's rows and their hash, which shows whether two hosts or two tries read the same."""

import threading
from functools import cached_property
from typing import NamedTuple

from blake3 import blake3
from msgspec import UNSET, UnsetType

from samebits.arithmetic.tree import Span
from samebits.data.dataset import Batch
from samebits.data.recorded import sources_of
from samebits.job.definition import Job

_STEPS_KEPT = 3  # With a delay two are under way, and a spot check may redo the one before.
_HASH_BYTES = 16


class StepRows(NamedTuple):
    batch: Batch
    hash: str


def step_rows(job: Job, step: int) -> StepRows:
    """Reads the whole global batch of a step, from any kind of data."""
    batch = job.batch(step, Span(0, job.spec.leaves(step)))
    hashed = blake3()
    for name in sorted(batch):  # The spec has each field's type and shape.
        hashed.update(batch[name].tobytes())
    return StepRows(batch, hashed.hexdigest(_HASH_BYTES))


class RowReader:
    """The rows that one trainer computes on. Any of its threads may call it.

    Most data checks each read against the spec's fingerprint. A class that only states one can't,
    so a step's rows are then read whole and once, and the step's record gets their hash.
    """

    def __init__(self, job: Job) -> None:
        self._job = job
        self._steps: dict[int, StepRows] = {}
        self._lock = threading.Lock()

    @cached_property
    def is_stated(self) -> bool:
        return any(each.sample_of_stated() for each in sources_of(self._job.data).values())

    def batch(self, step: int, leaves: Span) -> Batch:
        if not self.is_stated:
            return self._job.batch(step, leaves)
        size = self._job.spec.train.leaf_rows
        rows = slice(leaves.lo * size, leaves.hi * size)
        return {name: values[rows].copy() for name, values in self._whole(step).batch.items()}

    def hash_of(self, step: int) -> str | UnsetType:
        return self._whole(step).hash if self.is_stated else UNSET

    def _whole(self, step: int) -> StepRows:
        with self._lock:
            if step not in self._steps:
                self._steps[step] = step_rows(self._job, step)
                if len(self._steps) > _STEPS_KEPT:
                    del self._steps[next(iter(self._steps))]
            return self._steps[step]
