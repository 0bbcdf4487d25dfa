"""Infinite starting weights, such as a bias that bans a class, which some updates can't keep."""

import math

import numpy as np

from samebits.errors import Refused
from samebits.graph.nodes import ParameterInfo
from samebits.job.definition import Job
from samebits.optim.optimizer import peak_rate, weight_decay
from samebits.spec import Spec

_AT_ONCE = 1 << 20  # values


def require_no_nan_from_infinities(job: Job) -> None:
    spec = job.spec
    for info in spec.graph.parameters:
        cause = _cause_of_nan(spec, info)
        if not (cause and info.trainable and job.weights and info.name in job.weights):
            continue
        most = max(1, _AT_ONCE // math.prod(info.shape[1:]))
        for start in range(0, info.rows, most):
            if np.isinf(job.initial_rows(info, start, min(start + most, info.rows))).any():
                raise Refused(
                    f"{info.name} starts with an infinite value, which {cause} would turn into "
                    "NaN. Give it a large finite value, such as -1e4, or freeze it."
                )


def _cause_of_nan(spec: Spec, info: ParameterInfo) -> str | None:
    """The delay subtracts a weight from itself, and SGD multiplies it by its decay, even by 0.

    The others multiply it by 1 - lr * weight_decay, which may reach 0 or change its sign.
    """
    if spec.train.delay:
        return "train.delay = 1"
    if spec.optimizer.kind == "sgd":
        return "SGD"
    whole = np.float32(peak_rate(spec, info) * weight_decay(spec, info)) >= 1
    return "a decay with lr * weight_decay of 1 or more" if whole else None
