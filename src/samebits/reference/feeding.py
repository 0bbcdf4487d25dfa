"""How the reference trainer gets a feed's rows: it calls the function in its own process."""

import sys
from collections.abc import Callable

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.data.dataset import Batch
from samebits.data.feed import Signalled
from samebits.reference.trainer import Reference
from samebits.store.fed_rows import FedRows


def rows_provider(reference: Reference, signalled: Callable[[], object]) -> Callable[[int], object]:
    """What to call before each step, so that its rows are stored. It ignores other data."""
    job, rows = reference.job, reference.job.data
    if not isinstance(rows, FedRows):
        return lambda step: None
    working = {info.name: np.zeros(info.shape, info.copy_dtype) for info in job.graph.parameters}

    def weights_for(step: int) -> dict[str, Array]:
        for name, copy in working.items():
            kernels.convert(copy, reference.weights_read[name])
        return working

    if not job.feeder:
        return lambda step: rows.provide(step, None)
    call = job.feeder(job, weights_for)

    def make(step: int) -> Batch:
        try:
            return call(step)
        finally:
            if signalled() and not isinstance(sys.exception(), KeyboardInterrupt):
                raise Signalled

    return lambda step: rows.provide(step, make)
