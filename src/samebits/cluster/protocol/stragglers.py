"""Finds the hosts that are so slow that the job would be faster without them."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import accumulate
from statistics import median_low

from samebits.cluster.protocol.messages import Stepped
from samebits.cluster.protocol.plans import GenerationPlan
from samebits.fleet.table.debts import WORTH_A_LOSS
from samebits.results.record import StepRecord
from samebits.results.times import against_median

SLOW = 0.5  # of the median rank's speed
OUTLIER = 4  # times the usual seconds of a transfer
# A host that is not known to compute slowly may hold up this part of a step, and so many seconds.
# A longer wait counts in full.
FAIR_SHARE, NOISE = 1 / 4, 0.05


class Stragglers:
    """Adds up how long the job has waited for each host's passes, update and link.

    Fewer rows don't stop a slow host from holding up a step: one leaf may be too many, and it
    still updates its part of the state. Those waits are set against the time that its rows save.
    """

    def __init__(self, plan: GenerationPlan) -> None:
        self._plan = plan
        stages = [each["hosts"] for each in plan.layout.get("stages", ())]
        self._stages = [
            [host for host in hosts if plan.ranks[host]]
            for hosts in stages or [range(len(plan.hosts))]
        ]
        self._tp = plan.layout.get("tp", 1)
        self._first_ranks = [0, *accumulate(plan.ranks)]
        self._is_slow = [False] * len(plan.hosts)  # when each last computed
        self._cost = defaultdict[str, float](float)
        self._worst = defaultdict[str, float](float)  # of one step

    @property
    def names(self) -> list[str]:
        """A host's worst step doesn't count, since a pause can cause that."""
        costs = self._cost.items()
        return [name for name, cost in costs if cost - self._worst[name] > WORTH_A_LOSS]

    def on_step(
        self, record: StepRecord, parts: Mapping[str, Stepped], reported_at: Mapping[str, float]
    ) -> None:
        """Hosts in different stages have different work, so each is compared within its own."""
        if any(part.save_wait > FAIR_SHARE * record.seconds for part in parts.values()):
            return  # Some host's upload is always the last.
        for hosts in self._stages if any(record.rows) else ():
            names = [self._plan.hosts[host].name for host in hosts]
            ours = [parts[name] for name in names]
            if len(hosts) == 1 < len(self._stages):
                working = [self._cost_of_a_lone_host(record, parts, hosts[0])]
            else:
                self._note_speeds(record, hosts)
                working = self._costs_of_work(record, hosts, ours, [reported_at[x] for x in names])
            if len(hosts) < 3:
                linking = self._waits_for_few_links(record, parts, hosts)
            else:
                linking = _waits_for_links(hosts, ours)
            for name, cost, link in zip(names, working, linking, strict=True):
                self._add(name, max(cost, _unfair(link, record)) if link > 0 else cost)

    def _waits_for_few_links(
        self, record: StepRecord, parts: Mapping[str, Stepped], hosts: list[int]
    ) -> list[float]:
        """`_waits_for_links` for a job or a stage that is too small to have a usual link.

        Its links are set against other stages', and against one host computing the whole step.
        """
        named = self._plan.hosts
        by_host = {at: parts[named[at].name] for stage in self._stages for at in stage}
        flops = by_host[hosts[0]].leaf_flops
        elsewhere = [
            _longest_transfer(by_host[at]) * max(flops / by_host[at].leaf_flops, 1.0)
            for stage in self._stages
            if stage != hosts and len(stage) >= len(hosts)
            for at in stage
        ]
        usual = sum(record.compute)
        if len(elsewhere) > 1:
            usual = min(usual, median_low(elsewhere))
        wait = max(_longest_transfer(by_host[at]) for at in hosts) - OUTLIER * usual
        end = _slow_end(self._plan, by_host, OUTLIER * usual) if wait > 0 else None
        return [wait if host == end else 0.0 for host in hosts]

    def _cost_of_a_lone_host(
        self, record: StepRecord, parts: Mapping[str, Stepped], host: int
    ) -> float:
        """Its stage may be the largest by far, so other stages' times are scaled to its work."""
        plan = self._plan
        work = {
            at: record.rows[at] * parts[each.name].leaf_flops / plan.ranks[at]
            for at, each in enumerate(plan.hosts)
            if record.rows[at]
        }
        own = work.pop(host, 0.0)
        scaled = [record.compute[at] * max(own / work[at], 1.0) for at in work]
        usual = median_low(scaled or [record.seconds])
        return _unfair(record.compute[host] - OUTLIER * usual, record)

    def _costs_of_work(
        self, record: StepRecord, hosts: list[int], parts: list[Stepped], reported_at: list[float]
    ) -> list[float]:
        rows = [record.rows[host] for host in hosts]
        compute = [record.compute[host] for host in hosts]
        usual = median_low([seconds for seconds in compute if seconds] or [0.0])
        ready_at = [at - part.since_ready for at, part in zip(reported_at, parts, strict=True)]
        most_ready, most_reported = median_low(ready_at), median_low(reported_at)
        waits = {}
        for at, host in enumerate(hosts):
            late = reported_at[at] - most_reported
            late += max(ready_at[at] - most_ready - compute[at], 0.0)
            if self._is_slow[host] and not self._shares_a_group(host):
                late += max(compute[at] - usual, 0.0)
            waits[host] = min(late, record.seconds - usual)  # A delay hides some of it.
        # Any host of a slow TP group may be the cause, so those are set against each other.
        suspects = {x: waits[x] for x in hosts if self._is_slow[x] and self._shares_a_group(x)}
        excused = median_low(suspects.values() or [0.0]) + NOISE
        all_rows, costs = sum(rows), []
        for host, count in zip(hosts, rows, strict=True):
            cost = waits[host] - usual * count / max(all_rows - count, 1)
            if (unfair := _unfair(waits[host], record)) <= 0:
                if host in suspects:
                    cost -= excused
                elif not self._is_slow[host]:
                    cost = unfair
            costs.append(cost)
        return costs

    def _note_speeds(self, record: StepRecord, hosts: list[int]) -> None:
        """A TP group's rows count for its first host, and its other hosts have that one's speed."""
        speeds = [
            record.rows[host] / self._plan.ranks[host] / (record.compute[host] or math.inf)
            for host in hosts
        ]
        is_slow = False
        for host, speed in zip(hosts, against_median(speeds), strict=True):
            if speed:
                is_slow = speed < SLOW
            elif not self._first_ranks[host] % self._tp:
                is_slow = self._is_slow[host]
            self._is_slow[host] = is_slow

    def _shares_a_group(self, host: int) -> bool:
        return any(rank % self._tp for rank in self._first_ranks[host : host + 2])

    def _add(self, name: str, cost: float) -> None:
        self._cost[name] = max(self._cost[name] + cost, 0.0)
        self._worst[name] = min(max(self._worst[name], cost), self._cost[name])


def _unfair(waited: float, record: StepRecord) -> float:
    return min(waited, record.seconds) - FAIR_SHARE * record.seconds - NOISE


def _waits_for_links(hosts: Sequence[int], parts: Sequence[Stepped]) -> list[float]:
    """How long each host's frames held up the others, beyond what is usual.

    A link has two ends, so a host counts only if its frames to or from most others were slow.
    """
    sent = defaultdict[int, list[float]](list)
    for part in parts:
        for sender, seconds in part.slowest_senders.items():
            sent[sender].append(seconds)
    most = (len(hosts) + 1) // 2
    times = [
        max(part.usual_transfer, sorted(sent[host])[-most] if len(sent[host]) >= most else 0.0)
        for host, part in zip(hosts, parts, strict=True)
    ]
    usual = median_low(times)
    return [seconds - OUTLIER * usual for seconds in times]


def _longest_transfer(part: Stepped) -> float:
    return max([part.usual_transfer, *part.slowest_senders.values()])


def _slow_end(plan: GenerationPlan, parts: Mapping[int, Stepped], limit: float) -> int:
    """The host with the most seconds in transfers over `limit`. Quicker ones count in its favor.

    Leaving out either end of a lone link removes it, so there it is the one that is needed less.
    """
    blame = {at: 0.0 if x.slowest_senders else x.usual_transfer for at, x in parts.items()}
    for receiver, part in parts.items():
        for sender, seconds in part.slowest_senders.items():
            for end in receiver, sender:
                blame[end] += seconds if seconds > limit else -seconds
    return max(blame, key=lambda at: (blame[at], not plan.hosts[at].has_feed, -plan.ranks[at], at))
