"""The learning rate at each step."""

from bisect import bisect_left
from functools import lru_cache

from samebits.arithmetic import elementary
from samebits.config import Schedule
from samebits.spec import Spec


def learning_rate(spec: Spec, step: int) -> float:
    """The rate of the parameters that no group gives another."""
    return spec.optimizer.lr * fraction(spec.schedule, spec.train.steps, step)


def fraction(schedule: Schedule, steps: int, step: int) -> float:
    """The part of every peak rate that applies at `step` of a run of `steps`."""
    if schedule.kind == "piecewise":
        return _between(schedule.points, step)
    if step <= schedule.warmup:
        return step / schedule.warmup
    stable = schedule.warmup if schedule.decay is None else steps - schedule.decay
    if schedule.kind == "constant" or step <= stable:
        return 1.0
    progress = (step - stable) / (steps - stable)
    left = _cosine(progress) if schedule.kind == "cosine" else 1.0 - progress
    return schedule.final + (1.0 - schedule.final) * left


@lru_cache(maxsize=1)  # a step asks for its update, and again for its record
def _cosine(progress: float) -> float:
    return 0.5 * (1.0 + float(elementary.cos(elementary.PI * progress)))


def _between(points: tuple[tuple[int, float], ...], step: int) -> float:
    """Straight lines through the points, and level ones outside them."""
    after = bisect_left(points, step, key=lambda point: point[0])
    if after == len(points):
        return points[-1][1]
    if after == 0 or points[after][0] == step:
        return points[after][1]
    (start, low), (stop, high) = points[after - 1], points[after]
    return low + (high - low) * ((step - start) / (stop - start))
