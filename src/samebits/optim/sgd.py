"""Stochastic gradient descent with momentum."""

from collections.abc import Sequence

from samebits.arithmetic import kernels
from samebits.arithmetic.kernels import Array
from samebits.config import Optimizer
from samebits.optim.rule import Rates


class SGD:
    moments = 1

    def update(
        self,
        settings: Optimizer,
        rates: Rates,
        state: Sequence[Array],
        gradient: Array,
        copy: Array | None,
    ) -> None:
        weight, velocity = state
        common = {"scale": rates.scale, "lr": rates.lr, "weight_decay": rates.weight_decay}
        kernels.sgd(weight, velocity, gradient, copy, momentum=settings.momentum or 0.0, **common)
