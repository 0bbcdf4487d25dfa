"""From summed gradients to new weights: the norm, clipping, the schedule and the update rules."""

import math
from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samebits.arithmetic import elementary, kernels
from samebits.errors import NonFinite
from samebits.graph.nodes import ParameterInfo
from samebits.spec import Spec

Floats = NDArray[np.float32]

# Every finite float32 is a whole multiple of 2^-149, so sums in that unit are exact integers.
UNITS = 2**149
_FIRST_STEP = "Nothing has been learned yet, so check the model, its initial weights and the data."
_LATER_STEP = (
    'Set a lower optimizer.lr, or train.non_finite = "skip", in a new run, or in a fork if '
    "`samebits status` lists a checkpoint."
)
_CLIP_GUARD = 1e-6


class Decision(NamedTuple):
    """What a step's vote settles, the same on every rank. `scale` multiplies summed gradients."""

    loss: float | None
    grad_norm: float | None
    finite: bool
    scale: float
    lr: float
    corrections: tuple[float, float]


def slots(spec: Spec, info: ParameterInfo) -> int:
    """How many arrays a block's owner holds: the master weights, then the moments."""
    if not info.trainable:
        return 1
    return 3 if spec.optimizer.kind == "adamw" else 2


def squares(gradient: Floats) -> int | None:
    """One block's sum of squares as an exact integer, or None if it is not finite."""
    total = float(kernels.sum_squares(gradient))
    return int(total * UNITS) if math.isfinite(total) else None


def add_squares(parts: Iterable[int | None]) -> int | None:
    total = 0
    for part in parts:
        if part is None:
            return None
        total += part
    return total


def learning_rate(spec: Spec, step: int) -> float:
    peak, schedule = spec.optimizer.lr, spec.schedule
    if step <= schedule.warmup:
        return peak * (step / schedule.warmup)
    if schedule.kind == "constant":
        return peak
    progress = (step - schedule.warmup) / (spec.train.steps - schedule.warmup)
    if schedule.kind == "linear":
        left = 1.0 - progress
    else:
        left = 0.5 * (1.0 + float(elementary.cos(elementary.PI * progress)))
    return peak * (schedule.final + (1.0 - schedule.final) * left)


def weight_decay(spec: Spec, info: ParameterInfo) -> float:
    """The first matching group's decay. Without one, matrices decay and vectors don't."""
    for group in spec.optimizer.groups:
        if fnmatchcase(info.name, group.match):
            return group.weight_decay
    return (len(info.shape) > 1 and spec.optimizer.weight_decay) or 0.0


def decide(
    spec: Spec, step: int, loss_sum: float | np.float32, count: int, squares: int | None
) -> Decision:
    """Settle a step from its batch's totals. Raises NonFinite if the spec says to stop on it."""
    targets = max(count, 1)
    loss = _single(float(loss_sum) / targets) if math.isfinite(loss_sum) else None
    norm = None if squares is None else math.sqrt(squares / UNITS) / targets
    if loss is None or norm is None:
        if spec.train.non_finite == "stop":
            raise NonFinite(
                f"The {'loss' if loss is None else 'gradient'} of step {step} is not finite, so "
                f"no weight was updated. {_FIRST_STEP if step == 1 else _LATER_STEP}"
            )
        return Decision(loss, None if norm is None else _single(norm), False, 0.0, 0.0, (1.0, 1.0))
    rule = spec.optimizer
    clipped = min(1.0, rule.clip / (norm + _CLIP_GUARD)) if rule.clip else 1.0
    first, second = 1.0 - elementary.power(np.array([rule.beta1, rule.beta2]), float(step))
    corrections = float(first), float(second)
    mean = loss if count else None  # A mean of nothing is not a perfect 0.
    return Decision(
        mean, _single(norm), True, clipped / targets, learning_rate(spec, step), corrections
    )


def update(
    spec: Spec,
    info: ParameterInfo,
    decision: Decision,
    arrays: Sequence[Floats],
    gradient: Floats,
    copy: NDArray[Any] | None,
) -> None:
    """Update some rows of a parameter in place, and write their working `copy` if given."""
    rule = spec.optimizer
    common = {"scale": decision.scale, "lr": decision.lr, "weight_decay": weight_decay(spec, info)}
    if rule.kind == "sgd":
        weight, velocity = arrays
        kernels.sgd(weight, velocity, gradient, copy, momentum=rule.momentum, **common)
        return
    weight, first, second = arrays
    kernels.adamw(
        weight,
        first,
        second,
        gradient,
        copy,
        beta1=rule.beta1,
        beta2=rule.beta2,
        eps=rule.eps,
        correction1=decision.corrections[0],
        correction2=decision.corrections[1],
        **common,
    )


def _single(value: float) -> float:
    return float(np.float32(value))
