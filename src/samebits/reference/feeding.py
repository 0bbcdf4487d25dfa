"""How the reference trainer gets a feed's rows: it calls the function in its own process."""

from collections.abc import Callable
from functools import partial

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.data.dataset import Batch
from samebits.reference.trainer import Reference
from samebits.store.fed_rows import FedRows


def rows_provider(
    reference: Reference, unless_stopped: Callable[[Callable[[], Batch]], Batch]
) -> Callable[[int], object]:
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
    return lambda step: rows.provide(step, lambda step: unless_stopped(partial(call, step)))
