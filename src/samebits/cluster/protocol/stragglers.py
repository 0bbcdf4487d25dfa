"""Finds the hosts that are so slow that the job would be faster without them."""

from collections import defaultdict
from collections.abc import Mapping
from statistics import median_low

from samebits.cluster.protocol.messages import GenerationPlan
from samebits.results.record import StepRecord
from samebits.results.times import against_median

SLOW = 0.5  # of the median rank's speed
WORTH_A_RESTART = 15.0  # seconds that a host has cost the job


class Stragglers:
    """Fewer rows don't stop a slow host from holding up a step: one leaf may be too many, and it
    still updates its part of the state. Those waits are set against the time that its rows save.
    """

    def __init__(self, plan: GenerationPlan) -> None:
        self._plan = plan
        self._is_slow = [False] * len(plan.hosts)  # when each last computed
        self._cost = defaultdict[str, float](float)
        self._worst = defaultdict[str, float](float)  # of one step

    @property
    def names(self) -> list[str]:
        """A host's worst step doesn't count, since a pause can cause that."""
        costs = self._cost.items()
        return [name for name, cost in costs if cost - self._worst[name] > WORTH_A_RESTART]

    def on_step(self, record: StepRecord, reported_at: Mapping[str, float]) -> None:
        """Hosts in different stages have different work, and can't be compared."""
        plan = self._plan
        if plan.layout.get("stages") or not any(record.rows):
            return
        work = list(zip(plan.hosts, plan.ranks, record.rows, record.compute, strict=False))
        speeds = [rows / ranks / seconds if seconds else None for _, ranks, rows, seconds in work]
        usual = median_low([seconds for seconds in record.compute if seconds] or [0.0])
        updated_at = median_low(reported_at.values())
        for index, speed in enumerate(against_median(speeds)):
            host, _, rows, seconds = work[index]
            if speed:
                self._is_slow[index] = speed < SLOW
            if not self._is_slow[index]:
                self._cost.pop(host.name, None)
                self._worst.pop(host.name, None)
                continue
            late = max(seconds - usual, 0.0) + reported_at[host.name] - updated_at
            waited = min(late, record.seconds - usual)  # A delay hides some of it.
            cost = waited - usual * rows / max(sum(record.rows) - rows, 1)
            self._cost[host.name] = max(self._cost[host.name] + cost, 0.0)
            self._worst[host.name] = max(self._worst[host.name], cost)
