"""What follows from a try's whole totals: the step's decision, or a second try. No I/O.

The leader concludes that, and another host does so again before the step is committed.
"""

from collections.abc import Sequence
from operator import add
from typing import NamedTuple

import numpy as np
from msgspec import Struct, msgpack

from samebits.arithmetic import tree
from samebits.arithmetic.tree import Span
from samebits.errors import NonFinite
from samebits.fleet import hashes
from samebits.fleet.messages import Conclusion, LeafResult, NamedSums, Summed
from samebits.optim import clipping, noise, optimizer, quanta, schedules
from samebits.optim.optimizer import Decision
from samebits.optim.state_shards import StateShard
from samebits.results import metrics, worst_rows
from samebits.results.record import StepRecord
from samebits.spec import Spec


class Grounds(Struct, frozen=True, array_like=True):
    """What each shard with uses has `summed` in that try, and each leaf's result."""

    step: int
    attempt: quanta.Try
    summed: Sequence[Summed]
    results: Sequence[LeafResult]


class Verdict(NamedTuple):
    """The `record` lacks only the digest and what the hosts did."""

    decision: Decision
    record: StepRecord


def conclude(spec: Spec, shards: Sequence[StateShard], grounds: Grounds) -> Verdict | quanta.Try:
    step, summed, results = grounds.step, grounds.summed, grounds.results
    summary = _summary(shards, grounds.attempt, summed)
    if attempt := quanta.next_try(spec, step, summary):
        return attempt
    sums = added([each.named for each in summed] + [each.named for each in results])
    targets = sum(each.targets for each in results)
    squares = clipping.add_squares(_exact(each.squares) for each in summed)
    divisor = metrics.divisor(spec.graph, sums, targets)
    has_weight = metrics.has_weight(spec.graph, sums, targets)
    loss = _summed_loss(results)
    try:
        decision = optimizer.decide(spec, step, loss, divisor, squares, summary, has_weight)
    except NonFinite:
        if texts := [each.bad_data for each in results if each.bad_data]:
            raise NonFinite(texts[0]) from None
        raise
    found = metrics.of_step(spec.graph, sums, targets)
    found |= metrics.of_saturation(summary.saturated, decision.grad_norm)
    found |= metrics.of_retry(quanta.retried(spec, step, decision.attempt))
    record = StepRecord(
        step,
        decision.loss,
        decision.grad_norm,
        targets,
        seconds=0.0,
        digest="",
        skipped=not decision.applies,
        lr=schedules.learning_rate(spec, step),
        tokens_seen=spec.tokens_seen(step),
        metrics=found,
        worst=worst_rows.merge(each.worst for each in results),
    )
    return Verdict(decision, record)


def conclusion(grounds: Grounds, outcome: Verdict | quanta.Try) -> Conclusion:
    return Conclusion(_hash(grounds, outcome), msgpack.encode(grounds))


def redo(spec: Spec, shards: Sequence[StateShard], encoded: bytes | memoryview) -> str:
    """The hash that a conclusion from those grounds must have."""
    grounds = msgpack.decode(encoded, type=Grounds)
    return _hash(grounds, conclude(spec, shards, grounds))


def _hash(grounds: Grounds, outcome: Verdict | quanta.Try) -> str:
    """Of all that decides bits. A record's metrics may be rounded otherwise by another library."""
    decisive = outcome.decision if isinstance(outcome, Verdict) else outcome
    return hashes.of_value((grounds.step, decisive)).hex()


def _summary(
    shards: Sequence[StateShard], attempt: quanta.Try, summed: Sequence[Summed]
) -> quanta.Summary:
    flags: dict[str, int] = {}
    peaks: dict[str, float] = {}
    coarsest: dict[str, float] = {}
    for each in summed:
        name = shards[each.shard].info.name
        flags[name] = quanta.merged([flags.get(name, 0), each.flags])
        peaks[name] = max(peaks.get(name, 0.0), each.peak)
        coarsest[name] = max(coarsest.get(name, 0.0), each.coarsest)
    saturated = quanta.flagged(flags, quanta.SATURATED)
    noises = noise.add_by_name((shards[each.shard].info.name, each.noise) for each in summed)
    return quanta.Summary(attempt, saturated, quanta.term_peaks(flags), coarsest, peaks, noises)


def _exact(decimal: str | None) -> int | None:
    return None if decimal is None else int(decimal)


def added(parts: Sequence[NamedSums]) -> metrics.Sums:
    items = (item for part in parts for item in part.items())
    return metrics.add_by_name(
        (name, metrics.Total(_exact(x), count)) for name, (x, count) in items
    )


@np.errstate(all="ignore")
def _summed_loss(results: Sequence[LeafResult]) -> np.float32:
    losses = {Span(leaf, leaf + 1): np.float32(each.loss) for leaf, each in enumerate(results)}
    return tree.fold(Span(0, len(results)), losses, add)
