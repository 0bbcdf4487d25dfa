"""Whether a checkpoint's state suits the new spec of a fork or an amendment."""

import math
from collections.abc import Iterator

from samebits.graph.nodes import ParameterInfo
from samebits.optim import schedules
from samebits.optim.optimizer import peak_rate, slots
from samebits.spec import Spec

_RATE_JUMP = 0.1  # a fork that changes the learning rate by more than this part says so


def misfits(old: Spec, new: Spec) -> Iterator[str]:
    """The reasons why a checkpoint of `old` can't go on under `new`."""
    if old.optimizer.kind != new.optimizer.kind:
        yield f"it has the moments of {old.optimizer.kind}, not of {new.optimizer.kind}"
    if old.graph.integer_sums != new.graph.integer_sums:
        yield 'only one has the quanta of train.gradients = "integer"'
    if old.train.delay != new.train.delay:
        yield "only one has the weights that train.delay keeps for the next steps"
    before, after = ([info.name for info in spec.graph.parameters] for spec in (old, new))
    yield from (f"it has no parameter {name}" for name in after if name not in before)
    yield from (f"the new model has no parameter {name}" for name in before if name not in after)
    if before != after:
        yield "the parameters are in another order"
    if old.graph.grain != new.graph.grain:
        yield f"its grain is {old.graph.grain}, not {new.graph.grain} (see train.max_tp)"
    for a, b in zip(old.graph.parameters, new.graph.parameters, strict=True):
        if (a.shape, a.rows) != (b.shape, b.rows):
            yield f"{a.name} has shape {a.real_shape}, not {b.real_shape}"
        if a.split != b.split:
            yield f"{a.name} is split in one model only"
        if (a.name in old.graph.by_inputs) != (b.name in new.graph.by_inputs):
            yield f"{a.name} is split by its inputs in one model only"
        if slots(old, a) != slots(new, b):
            what = "is frozen" if a.trainable != b.trainable else "is one of Muon's matrices"
            yield f"{a.name} {what} in one model only"


def rate_jumps(old: Spec, new: Spec, step: int) -> Iterator[str]:
    """Warnings of learning rates that jump after `step`, as under a longer cosine schedule."""

    def rate(spec: Spec, info: ParameterInfo, at: int) -> float:
        return peak_rate(spec, info) * schedules.fraction(spec.schedule, spec.train.steps, at)

    for info in (info for info in new.graph.parameters if info.trainable):
        before, after = rate(old, info, step), rate(new, info, step + 1)
        # A schedule that is steep in both runs, as in a warm-up, is not the fork's doing.
        anyway = rate(old, info, min(step + 1, old.train.steps))
        if not any(math.isclose(after, each, rel_tol=_RATE_JUMP) for each in (before, anyway)):
            whose = "" if peak_rate(new, info) == new.optimizer.lr else f" of {info.name}"
            yield (
                f"The learning rate{whose} jumps from {before:.3g} at step {step} to {after:.3g} "
                f"at step {step + 1}. If that isn't meant, give another [schedule], such as "
                "a piecewise one that begins at the old rate."
            )
