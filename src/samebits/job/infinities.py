"""Infinite starting weights, such as a bias that bans a class, which some updates can't keep."""

import math

import numpy as np

from samebits.errors import Refused
from samebits.job.definition import Job

_AT_ONCE = 1 << 20  # values


def require_no_nan_from_infinities(job: Job) -> None:
    """SGD multiplies a weight by its decay, even by 0, and the delay subtracts it from itself."""
    spec = job.spec
    if spec.optimizer.kind != "sgd" and not spec.train.delay:
        return
    cause = "train.delay = 1" if spec.train.delay else "SGD"
    for info in spec.graph.parameters:
        if not (info.trainable and job.weights and info.name in job.weights):
            continue
        most = max(1, _AT_ONCE // math.prod(info.shape[1:]))
        for start in range(0, info.rows, most):
            if np.isinf(job.initial_rows(info, start, min(start + most, info.rows))).any():
                raise Refused(
                    f"{info.name} starts with an infinite value, which {cause} would turn into "
                    "NaN. Give it a large finite value, such as -1e4, or freeze it."
                )
