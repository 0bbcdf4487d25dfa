"""The learning rate at each step."""

from samebits.arithmetic import elementary
from samebits.spec import Spec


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
