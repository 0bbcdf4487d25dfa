"""Adam with decoupled weight decay."""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from samebits.arithmetic import elementary, kernels
from samebits.arithmetic.kernels import Array
from samebits.config import Optimizer
from samebits.optim.rule import Rates


class AdamW:
    moments = 2

    def update(
        self,
        settings: Optimizer,
        rates: Rates,
        state: Sequence[Array],
        gradient: Array,
        copy: Array | None,
    ) -> None:
        weight, first, second = state
        correction1, correction2 = _bias_corrections(settings.beta1, settings.beta2, rates.step)
        kernels.adamw(
            weight,
            first,
            second,
            gradient,
            copy,
            scale=rates.scale,
            lr=rates.lr,
            weight_decay=rates.weight_decay,
            beta1=settings.beta1,
            beta2=settings.beta2,
            eps=settings.eps,
            correction1=correction1,
            correction2=correction2,
        )


@lru_cache(maxsize=1)  # a step asks once for every few blocks
def _bias_corrections(beta1: float, beta2: float, step: int) -> tuple[float, float]:
    first, second = 1.0 - elementary.power(np.array([beta1, beta2]), float(step))
    return float(first), float(second)
