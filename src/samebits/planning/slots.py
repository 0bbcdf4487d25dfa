"""How many slots each pipeline stage gets, and how much it recomputes, once its cuts are chosen."""

import math
from bisect import bisect_left
from collections.abc import Callable, Sequence
from itertools import pairwise

from samebits.layout.layout import Layout, StageLayout
from samebits.layout.routing import SPARE_SLOTS, needed_slots
from samebits.layout.stages import Stage
from samebits.planning.costs import CostModel
from samebits.planning.overhead import PAGE_TABLES
from samebits.runtime.recomputed_blocks import Level, blocks_of
from samebits.spec import Spec

# A host that gets another number of slots must touch their memory anew. So a stage keeps its number
# while that is at least this part of what would fit.
KEPT_SLOTS = 0.8
# Leaves also hold their slots while they cross links and queue. So a stage recomputes to get this
# many times the slots of a steady pipeline. See journal/balancing-stages.md.
SLOT_MARGIN = 1.25


def slot_limits(spec: Spec, replicas: Sequence[int]) -> tuple[int, int]:
    """The slots that a stage needs, and the most that it can use.

    `replicas` counts those of this stage, and of each later one.
    """
    if len(replicas) == 1:  # The last stage runs a leaf's two halves together.
        return 1, 1
    open_leaves = math.ceil(spec.graph.leaves / replicas[0]) * (1 + spec.train.delay)
    steady = needed_slots(replicas)
    return min(round(SLOT_MARGIN * steady), open_leaves), min(SPARE_SLOTS * steady, open_leaves)


def fitted(
    spec: Spec,
    layout: Layout,
    usable: Sequence[int],
    recompute: bool | None,
    earlier: Sequence[StageLayout],
) -> CostModel:
    """The layout's costs, once each stage recomputes no more than it must for its needed slots.

    Memory that is left over is for spare slots. If recomputing isn't enough, it gives up slots.
    `recompute` is the user's wish, and `earlier` are the last generation's stages.
    """
    costs, end = CostModel(spec, layout), len(spec.graph.nodes)
    segments = pairwise([*(each.first_node for each in earlier), end])
    by_segment = dict(zip(segments, earlier, strict=True))
    stages: list[Stage] = []
    for stage in costs.stages:
        was = by_segment.get((stage.segment.start.node, stage.segment.end.node))
        fitting = _Fitting(costs, usable, stage, stages[-1] if stages else stage)
        stages.append(fitting.best(recompute, was))
    return costs.with_slots(stages)


class _Fitting:
    def __init__(
        self, costs: CostModel, usable: Sequence[int], stage: Stage, before: Stage
    ) -> None:
        self._costs, self._stage, self._before = costs, stage, before
        self._room = min(self._room_on(host, usable[host]) for host in stage.hosts)
        # A rung takes one block up by one level. An output layer alone has one too.
        self._rungs = Level.ATTENTION * len(blocks_of(costs.spec.graph, stage.segment)) or 1

    def best(self, recompute: bool | None, was: StageLayout | None) -> Stage:
        costs, stage = self._costs, self._stage
        replicas = [len(each.ranks) // costs.layout.tp for each in costs.stages[stage.number :]]
        needed, most = slot_limits(costs.spec, replicas)
        rung = self._rungs * bool(recompute)
        if recompute is None:
            guess = round((was or stage).recompute * self._rungs)
            rung = self._lowest_rung(needed, guess)
            if (possible := self._most_slots(rung, needed)) < needed:
                rung = self._lowest_rung(possible, guess)
        slots = self._most_slots(rung, most)
        if was and max(needed, KEPT_SLOTS * slots) <= was.slots < slots:
            slots = was.slots
        return self._with(rung, slots)

    def _lowest_rung(self, slots: int, guess: int) -> int:
        rung = _lowest(lambda x: self._fits(x, slots), guess, self._rungs)
        # In int8-full the first level keeps more than none does, which stops a search from above.
        may_have_stopped = rung / self._rungs <= Level.PRODUCTS / Level.ATTENTION
        return 0 if may_have_stopped and self._fits(0, slots) else rung

    def _most_slots(self, rung: int, limit: int) -> int:
        return next((count for count in range(limit, 1, -1) if self._fits(rung, count)), 1)

    def _room_on(self, host: int, usable: int) -> float:
        """The bytes that each of its replicas has for activations."""
        memory, layout = self._costs.memory(host), self._costs.layout
        more = (usable - memory.total - 1) / (1 + 1 / PAGE_TABLES)
        return (memory.activations + more) * layout.tp / layout.ranks[host]

    def _fits(self, rung: int, slots: int) -> bool:
        stage = self._with(rung, slots)
        return self._costs.replica_activations(stage, self._before) <= self._room

    def _with(self, rung: int, slots: int) -> Stage:
        return self._stage._replace(slots=slots, recompute=rung / self._rungs)


def _lowest(fits: Callable[[int], bool], guess: int, top: int) -> int:
    """The lowest rung that fits, or else `top`. Each try lowers the stage, so the search goes
    outward from a guess."""
    low, high, stride = guess - 1, guess, 1
    while high < top and not fits(high):
        low, high = high, min(high + stride, top)
        stride *= 2
    while low >= 0 and fits(low):
        low, high = max(low - stride, -1), low
        stride *= 2
    return bisect_left(range(top), True, low + 1, high, key=fits)
