"""When a step ends, given its stages and the hosts' speeds. Balancing and `plan` both ask this."""

import heapq
import math
import random
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from statistics import NormalDist, fmean
from typing import NamedTuple

from samebits.arithmetic.tree import Span
from samebits.layout.assignment import joined, leaves_in
from samebits.layout.layout import Layout
from samebits.layout.stages import Stage, by_replica, pipelines

HOP_SECONDS = 0.002  # a message between two stages, and the wake-ups around it
DRAWS = 8  # of the hosts' speeds, for the mean step


class Speeds(NamedTuple):
    paces: tuple[float, ...]  # on each host, a replica's seconds for one leaf
    byte: float  # the seconds that a byte takes on a host's link
    jitter: float = 0.0  # the standard deviation of a pace from step to step, as a fraction


class Workload(NamedTuple):
    """A job in one layout. The lists have an entry for each cut, in backward's order."""

    layout: Layout
    leaves: int
    uses: int
    compute: list[float]  # the fraction of a leaf's that comes after the cut
    gradients: list[float]  # bytes that a host sends for those layers, for each of its subtrees
    crossing: list[float]  # bytes of one leaf's activations
    bucket: float  # bytes of gradient that leave together
    weights: float  # bytes that a host sends, and receives, before a forward pass can end
    first_weights: float  # and before it can begin
    forward: float  # the fraction of a pass's time

    @property
    def segments(self) -> Span:
        return Span(0, len(self.compute) - 1)

    def fraction(self, segments: Span) -> float:
        return self.compute[segments.hi] - self.compute[segments.lo]

    def load(self, stages: Iterable[Stage]) -> float:
        """Their work, in leaves."""
        return sum(stage.leaves.size * self.fraction(stage.segments) for stage in stages)

    def replica_paces(self, speeds: Speeds) -> list[float]:
        """A replica that spans hosts goes at the slowest one's pace."""
        return [max(speeds.paces[host] for host in hosts) for hosts in self.layout.replica_hosts()]


class Timing(NamedTuple):
    ends: list[float]  # when each replica has finished, and its host's gradients have all left
    sent: dict[int, float]  # bytes, by host
    subtrees: int  # the most that a host ships for one segment

    @property
    def seconds(self) -> float:
        return max(self.ends)


class _Period(NamedTuple):
    start: float
    end: float

    def done_at(self, time: float) -> float:
        return min(1.0, max(0.0, time - self.start) / max(self.end - self.start, 1e-12))


def predict(work: Workload, stages: Sequence[Stage], speeds: Speeds) -> Timing:
    """From the update's end until every gradient is with its owner."""
    step = _Step(work, stages, speeds)
    step.run_pipelines(pipelines(stages))
    ends = [step.run_whole_stages(replica) for replica in range(work.layout.replicas)]
    homes = [hosts[0] for hosts in work.layout.replica_hosts()]
    on_host = defaultdict(list)
    for stage in stages:
        on_host[homes[stage.replica]].append(stage)
    lags, sent = {}, {}
    for host, own in on_host.items():
        end, sent[host] = step.run_link(own)
        lags[host] = end - max(ends[each.replica] for each in own)
    ends = [end and end + lags[home] for end, home in zip(ends, homes, strict=True)]
    return Timing(ends, sent, step.most_subtrees)


def expected(work: Workload, stages: Sequence[Stage], speeds: Speeds) -> float:
    """The mean step's seconds, which are longer if some host or other is late in each."""
    hosts, chance = len(speeds.paces), random.Random(0)
    spread = [NormalDist().inv_cdf((at + 0.5) / hosts) * speeds.jitter for at in range(hosts)]

    def draw() -> float:
        pairs = zip(speeds.paces, chance.sample(spread, hosts), strict=True)
        paces = tuple(pace * math.exp(by) for pace, by in pairs)
        return predict(work, stages, speeds._replace(paces=paces)).seconds

    return fmean(draw() for _ in range(DRAWS if speeds.jitter else 1))


class _Step:
    """Follows the trainer: a pipeline's pass goes first, and whole stages fill the time between."""

    def __init__(self, work: Workload, stages: Sequence[Stage], speeds: Speeds) -> None:
        self._work, self._byte, self._paces = work, speeds.byte, work.replica_paces(speeds)
        self._stages = by_replica(stages)
        self._busy: dict[int, list[_Period]] = defaultdict(list)  # with pipelines, by replica
        self._last_backward: dict[Stage, _Period] = {}
        self.most_subtrees = 0

    def _seconds(self, stage: Stage, leaves: int) -> float:
        return leaves * self._work.fraction(stage.segments) * self._paces[stage.replica]

    def _weights_ready(self, stage: Stage, leaves: int) -> float:
        """When a forward pass can start, and then not wait for the all-gather."""
        work = self._work
        needed = work.weights * self._byte * (1 - work.compute[stage.segments.lo])
        forward = self._seconds(stage, leaves) * work.forward
        return max(work.first_weights * self._byte, needed - forward)

    def _to_next_cut(self, replica: int) -> float:
        whole = [each.micro_batch for each in self._stages[replica] if not each.lanes]
        return max(whole, default=0) * self._paces[replica] / self._work.segments.size / 2

    def run_pipelines(self, chains: dict[Span, list[Stage]]) -> None:
        """Each replica takes the halves of passes in the order in which they become ready."""
        work = self._work
        passes = {node: chain[0].passes for node, chain in chains.items()}
        ready = [
            (0.0, node, 0, number, False)
            for node in sorted(chains)
            for number in range(len(passes[node]))
        ]
        blocked: dict[tuple[Stage, int], tuple[Span, int, int, bool]] = {}
        finished: dict[Stage, int] = defaultdict(int)
        while ready:
            time, node, at, number, backward = heapq.heappop(ready)
            stage, leaves = chains[node][at], passes[node][number].size
            if number - finished[stage] >= stage.lanes:
                blocked[stage, number] = node, at, number, backward
                continue
            busy, seconds = self._busy[stage.replica], self._seconds(stage, leaves)
            free = busy[-1].end if busy else 0.0
            start = free if time <= free else time + self._to_next_cut(stage.replica)
            start = max(start, self._weights_ready(stage, leaves))
            turns = not stage.segments.lo
            part = 1 if turns else 1 - work.forward if backward else work.forward
            busy.append(_Period(start, end := start + seconds * part))
            if backward := backward or turns:
                # A first stage's last passes go back together, once the last one's gradient is in.
                together = passes[node][-1 if at else -stage.lanes :]
                back = self._seconds(stage, leaves_in(together)) * (1 - work.forward)
                self._last_backward[stage] = _Period(max(time, end - back), end)
                finished[stage] += 1
                if waiting := blocked.pop((stage, number + stage.lanes), None):
                    heapq.heappush(ready, (end, *waiting))
            if at or not backward:
                cut = stage.segments.hi if backward else stage.segments.lo
                arrives = end + HOP_SECONDS + work.crossing[cut] * leaves * self._byte
                heapq.heappush(ready, (arrives, node, at + (-1) ** backward, number, backward))

    def run_whole_stages(self, replica: int) -> float:
        """Returns when all of the replica's work ends."""
        busy, forward = self._busy[replica], self._work.forward

        def after(time: float, seconds: float) -> float:
            for period in busy:
                if period.end > time:
                    if period.start >= time + seconds:
                        break
                    time, seconds = period.end, seconds - max(0.0, period.start - time)
            return time + seconds

        time = 0.0
        for stage in self._stages.get(replica, ()):
            if not stage.lanes:
                passes = stage.passes
                backward = self._seconds(stage, passes[-1].size) * (1 - forward)
                start = max(time, self._weights_ready(stage, passes[0].size))
                start = after(start, self._seconds(stage, stage.leaves.size) - backward)
                self._last_backward[stage] = _Period(start, time := after(start, backward))
        return max(time, busy[-1].end if busy else 0.0)

    def run_link(self, stages: Sequence[Stage]) -> tuple[float, float]:
        """When a host with these stages has sent all, and how many bytes that is."""
        loads = [(_Period(0.0, 0.0), self._work.weights), *self._shipments(stages)]
        ends = (
            time + self._byte * sum(size * (1 - period.done_at(time)) for period, size in loads)
            for time in {time for period, _ in loads for time in period}
        )
        last = max(period.end for period, _ in loads) + self._work.bucket * self._byte
        return max(last, *ends), sum(size for _, size in loads)

    def _shipments(self, stages: Sequence[Stage]) -> Iterator[tuple[_Period, float]]:
        """A host joins sibling subtrees, and sends each layer's gradient as backward ends it."""
        work, root = self._work, Span(0, self._work.leaves)

        def finishes(stage: Stage, cut: int) -> float:
            start, end = self._last_backward[stage]
            done = work.fraction(Span(stage.segments.lo, cut))
            return start + (end - start) * done / max(work.fraction(stage.segments), 1e-12)

        for lo, hi in pairwise(sorted({cut for stage in stages for cut in stage.segments})):
            nodes = joined(root, stages, lo)
            self.most_subtrees = max(self.most_subtrees, len(nodes))
            for parts in nodes.values():
                period = _Period(*(max(finishes(each, cut) for each in parts) for cut in (lo, hi)))
                yield period, work.gradients[hi] - work.gradients[lo]
