"""Looks for the stages that end a step soonest, on hosts of known speeds.

Whole subtrees are assigned first. Then each replica that would be late hands the last layers of a
subtree to those that would be early, filling one after another, as in McNaughton's wrap-around
rule. The taker sends those layers' gradient in the giver's place, so the cluster sends no more.
"""

import heapq
import math
from collections.abc import Iterator, Sequence
from operator import mul
from typing import NamedTuple

from samebits.arithmetic.tree import Span
from samebits.layout.assignment import by_pace, evenly, whole_stages
from samebits.layout.stages import MOST_LANES, MOST_SUBTREES, SPARE_LEVELS, Stage, by_replica
from samebits.layout.timing import Speeds, Workload, predict

# Moving whole rows costs a host a gradient for each of its subtrees. These counts are tried.
SUBTREES_A_HOST = (1, 2, 3)
# A subtree that is handed over goes in several passes, so that its giver works while it waits. Two
# hide most of the link, and are enough while the takers have less than this much of each.
PIPELINE_PASSES = 4
LITTLE = 0.3
# How far past the ideal end to aim, in turn, until all that is handed over finds room.
MARGINS = (1.0, 1.005, 1.01, 1.015, 1.02, 1.03, 1.04, 1.06, 1.08, 1.11, 1.15, 1.2, 1.3, 1.5)
ROUNDS = 6  # of levelling, each allowing for the waits that the last one's simulation showed
# A real step is less even than a simulated one, so a later and more involved split must gain this.
WORTH_OF_TRYING = 0.99

ByReplica = dict[int, list[Stage]]


class Room(NamedTuple):
    """What a replica's stages take of its `layout.replica_bytes`."""

    leaf: float  # bytes of one leaf's activations
    fixed: float  # the fraction of those that a stage needs however few layers it has
    level: float  # bytes of one whole gradient

    def holds(self, work: Workload, stages: Sequence[Stage]) -> bool:
        """Whole stages use the same memory in turn, but their gradients may wait for the link, or
        for a sibling on the host."""
        whole, others, levels = [], 0.0, 0
        for stage in stages:
            fraction, sizes = work.fraction(stage.segments), [each.size for each in stage.passes]
            leaf, depth = self.leaf * min(1, fraction + self.fixed), len(sizes).bit_length() - 1
            levels += max(1, depth)
            if stage.lanes:
                others += sum(max(sizes[lane :: stage.lanes]) * leaf for lane in range(stage.lanes))
                others += max(1, depth) * self.level * fraction
            else:
                whole.append((max(sizes) * leaf, depth * self.level))
        layout = work.layout
        if len(whole) > 1:
            waiting = len(whole) - 1 if max(layout.ranks) > layout.tp else 0
            others += (waiting + layout.backlog) * self.level
        needed = others + sum(map(max, zip(*whole, strict=True)))
        few = levels <= SPARE_LEVELS and sum(each.lanes for each in stages) <= MOST_LANES
        return few and needed <= layout.replica_bytes


def even_stages(work: Workload) -> list[Stage]:
    return whole_stages(work.layout, evenly(work.layout, work.leaves), work.segments.size)


def fastest(work: Workload, room: Room, speeds: Speeds) -> tuple[list[Stage], float]:
    """The best stages that fit in memory, or else the even ones, and their step's seconds."""
    starts = [best := even_stages(work)]
    least, even = predict(work, best, speeds).seconds, by_replica(best)
    for most in SUBTREES_A_HOST:
        subtrees = by_pace(work.layout, work.leaves, work.replica_paces(speeds), most)
        if (start := whole_stages(work.layout, subtrees, work.segments.size)) not in starts:
            starts.append(start)
    for start in starts:
        for stages, seconds in _levelled(work, room, speeds, start, even):
            if seconds < least * WORTH_OF_TRYING:
                best, least = stages, seconds
    return best, least


def _levelled(
    work: Workload, room: Room, speeds: Speeds, start: list[Stage], even: ByReplica
) -> Iterator[tuple[list[Stage], float]]:
    """`start` itself, and then with layers handed over."""
    paces, stages = work.replica_paces(speeds), start
    waits = [0.0] * len(paces)
    for attempt in range(ROUNDS + 1):
        fitted = _fitted(work, room, stages, even)
        timing = predict(work, fitted or stages, speeds)
        if fitted and timing.subtrees <= MOST_SUBTREES:
            yield fitted, timing.seconds
        loads = by_replica(stages)
        for replica, (end, pace) in enumerate(zip(timing.ends, paces, strict=True)):
            wait = end - pace * work.load(loads.get(replica, ()))
            waits[replica] += (wait - waits[replica]) / (2 if attempt else 1)
        rates = [1 / pace for pace in paces]
        ideal = (work.leaves + sum(map(mul, waits, rates))) / sum(rates)
        quotas = (
            [(ideal * margin - wait) * rate for wait, rate in zip(waits, rates, strict=True)]
            for margin in MARGINS
        )
        found = next(
            filter(None, (_handed_over(work, room, start, each) for each in quotas)), start
        )
        if found == stages:
            return
        stages = found


def _handed_over(
    work: Workload, room: Room, start: list[Stage], quotas: list[float]
) -> list[Stage] | None:
    """With no replica's load over its quota of leaves, if that can be."""
    own = by_replica(start)
    spare = [quota - work.load(own.get(replica, ())) for replica, quota in enumerate(quotas)]
    takers = sorted((-left, replica) for replica, left in enumerate(spare) if left > 0)
    stages = []
    for giver in sorted(own, key=spare.__getitem__):
        excess = -spare[giver]
        for stage in own[giver]:
            size, chain, cut, used = stage.leaves.size, [], 0, []
            while excess > 1e-9 and cut < work.segments.hi:
                if not takers:
                    return None
                left, taker = heapq.heappop(takers)
                first, taken = cut, 0.0
                while taken < excess and cut < work.segments.hi:
                    if (more := size * work.fraction(Span(first, cut + 1))) > -left:
                        break
                    cut, taken = cut + 1, more
                if cut == first:
                    return None
                chain.append(stage._replace(segments=Span(first, cut), replica=taker))
                used.append((left + taken, taker))
                excess -= taken
            for each in used:
                heapq.heappush(takers, each)
            if cut < work.segments.hi:
                chain.append(stage._replace(segments=Span(cut, work.segments.hi)))
            stages += _as_pipeline(work, room, chain) if len(chain) > 1 else chain
    return stages


def _as_pipeline(work: Workload, room: Room, chain: list[Stage]) -> list[Stage]:
    """`chain` is one subtree's stages, in backward's order."""

    def in_passes(count: int) -> list[Stage]:
        size = min(chain[0].micro_batch, math.ceil(chain[0].leaves.size / count))
        stages = [each._replace(micro_batch=size) for each in chain]
        lanes = min(len(stages[0].passes), PIPELINE_PASSES)
        # The stage with the loss goes straight from forward to backward.
        return [each._replace(lanes=lanes if each.segments.lo else 1) for each in stages]

    halves, little = in_passes(2), work.compute[chain[-1].segments.lo] <= LITTLE
    return halves if little and room.holds(work, halves[-1:]) else in_passes(PIPELINE_PASSES)


def _fitted(work: Workload, room: Room, stages: list[Stage], even: ByReplica) -> list[Stage] | None:
    """With fewer lanes and smaller whole passes where memory is short, if that is enough."""
    sizes = [work.layout.micro_batch]
    while sizes[-1] > 1:
        sizes.append(-(-sizes[-1] // 2))
    limits = [(size, lanes) for size in sizes for lanes in range(PIPELINE_PASSES, 0, -1)]
    fitted = []
    for replica, own in by_replica(stages).items():
        for size, lanes in limits:
            smaller = [
                each._replace(lanes=min(each.lanes, lanes))
                if each.lanes
                else each._replace(micro_batch=min(each.micro_batch, size))
                for each in own
            ]
            if own == even.get(replica) or room.holds(work, smaller):
                fitted += smaller
                break
        else:
            return None
    return fitted
