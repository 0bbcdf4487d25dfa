"""Chooses pipeline stages: their hosts, their cuts, and what each keeps or recomputes.

Hosts are divided about evenly. The cuts then balance the stages' times, given that a stage which is
short of memory must recompute some of its blocks. That search uses rough sizes. `slots` then fits
each stage to its hosts exactly, and a simulated step picks among the results.
"""

import math
from collections.abc import Sequence
from itertools import accumulate, pairwise
from statistics import median
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from samebits.arithmetic.precision import PRECISIONS
from samebits.errors import Refused
from samebits.graph.cuts import Cuts
from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo
from samebits.layout.layout import Layout, StageLayout
from samebits.layout.timing import Speeds
from samebits.optim import optimizer
from samebits.planning.costs import (
    CODED_BYTES,
    COST_OF_RECOMPUTING,
    MOST_LOGGED_BYTES,
    CostModel,
    leaf_seconds,
    slowdown,
)
from samebits.planning.overhead import Overhead
from samebits.planning.ranking import CORE_FLOPS, LINK_BYTES, SPEEDUP
from samebits.planning.segment_costs import SegmentCosts, Table
from samebits.planning.slots import fitted, slot_limits
from samebits.planning.steps import expected_step
from samebits.runtime.passes.recompute import blocks_of
from samebits.spec import Spec
from samebits.text import count
from samebits.zero.sharded_optimizer import state_bytes
from samebits.zero.summed_gradients import summed_bytes
from samebits.zero.working_copy import bytes_of_copies

MOST_STAGES = 32  # that are tried, unless the user asks for more
MOST_TRIED = 4  # numbers of stages, for which the sizes are worked out exactly
MOST_ROUNDS = 3  # of correcting the rough sizes
JITTER = 0.1
MEMORY_STEP = 1.25  # the ratio between two classes of hosts
_BUBBLE_LEFT = 0.25  # with a delay, as simulated
_EVENNESS = 8  # The cuts minimize the sum of this power of the stages' times.
_OVERFLOW = 1e3  # what a stage's time is multiplied by, for each host's worth that it lacks


def check_stages(graph: Graph, stages: int | None, hosts: int | None = None) -> None:
    """Raises Refused unless `layout.stages` suits the model, and so many `hosts` if given."""
    if stages is None or stages == 1:
        return
    if not graph.integer_sums:
        raise Refused(
            f'layout.stages = {stages} needs train.gradients = "integer", and this job has '
            f'"{graph.gradients}". Set that in a new run, or leave layout.stages out.'
        )
    if stages > (most := len(Cuts(graph).legal) + 1):
        raise Refused(
            f"layout.stages is {stages}, but this model can be cut into at most "
            f"{count(most, 'stage')} with no change of bits. Ask for no more than that."
        )
    if hosts is not None and hosts < stages:
        raise Refused(
            f"layout.stages = {stages} needs at least {stages} hosts, each with a whole TP group, "
            f"and the job has {hosts}. Start more hosts, with cluster.min_hosts = {stages} if they "
            "join one by one, or leave layout.stages out."
        )


def usual_step_seconds(costs: CostModel) -> float:
    """What `plan` expects at usual rates. It only ranks layouts with stages."""
    graph, layout = costs.spec.graph, costs.layout
    leaf = leaf_seconds(graph, layout, CORE_FLOPS * SPEEDUP[PRECISIONS[graph.precision].linear])
    paces = tuple(leaf * slowdown(layout, threads) for threads in layout.threads)
    speeds, cores = Speeds(paces, 1 / LINK_BYTES), max(layout.ranks) * max(layout.threads)
    return expected_step(costs, speeds, JITTER, cores, graph.leaves).total


class _Options(NamedTuple):
    """What one stage would do with each segment."""

    seconds: Table  # for a leaf, over all its replicas, in units of one core's FLOP
    recompute: Table
    slots: Table
    nbytes: Table  # on its tightest host


class _Settled(NamedTuple):
    lacking: int  # the bytes by which it doesn't fit
    seconds: float
    layout: Layout


class _Choice(NamedTuple):
    layout: Layout
    seconds: float  # which only ranks the choices
    nbytes: list[float]  # for each stage


class PipelineSearch:
    """For the ranks, threads and TP degree of `shape`, on hosts that can use `usable` bytes."""

    def __init__(
        self,
        spec: Spec,
        shape: Layout,
        usable: Sequence[int],
        stages: int | None,
        recompute: bool | None,
    ) -> None:
        self._spec, self._shape, self._usable, self._recompute = spec, shape, usable, recompute
        self._overhead = Overhead(spec.graph, shape)
        self._hosts = [host for host, ranks in enumerate(shape.ranks) if ranks]
        self._costs = costs = SegmentCosts(spec.graph, least_cuts=(stages or 2) - 1)
        most = min(MOST_STAGES, len(self._hosts), len(costs.cuts) - 1)
        self._counts = [stages] if stages else range(2, most + 1)
        self._scratch, self._slot, self._smallest_slot = costs.activations(shape.tp)
        # These bytes of a segment's parameters are for each host, each replica, and their owners.
        self._of_a_host = costs.parameters(self._host_bytes)
        self._of_a_replica = costs.parameters(_sums_bytes) + costs.parameters(
            _sums_bytes, np.maximum
        )
        self._of_owners = costs.parameters(self._owner_bytes)

    def best(self) -> Layout:
        """The fastest layout that was found to fit, or else the one that came nearest."""
        groups = [self._divide_hosts(stages) for stages in self._counts]
        ranked = sorted(groups, key=lambda hosts: self._cut(hosts, [0.0] * len(hosts)).seconds)
        found = list(map(self._settled, ranked[:MOST_TRIED]))
        if all(each.lacking for each in found) and groups[-1] not in ranked[:MOST_TRIED]:
            found.append(self._settled(groups[-1]))  # The most stages take the least memory.
        return min(found, key=lambda each: each[:2]).layout

    def _host_bytes(self, info: ParameterInfo) -> float:
        return bytes_of_copies([info], self._spec.train.delay) + CODED_BYTES / 4 * _sums_bytes(info)

    def _owner_bytes(self, info: ParameterInfo) -> float:
        """Its state, its gradient, the sums that arrive, and the rows that Muon sends and gets."""
        sums = 2.0 + self._spec.train.delay + optimizer.is_muon(self._spec, info)
        sums += MOST_LOGGED_BYTES / 4
        return state_bytes(self._spec, [info]) + info.copy_bytes + sums * _sums_bytes(info)

    def _divide_hosts(self, stages: int) -> list[tuple[int, ...]]:
        """Runs of about equal speed. A stage's tightest host limits it, so like goes with like.

        Early stages keep most activations, and so get the roomiest hosts. Hosts with about the same
        memory stay in their order, so that replacing one moves no other.
        """
        room = {host: max(self._usable[host], 1) / self._shape.ranks[host] for host in self._hosts}
        usual = median(room.values())
        hosts = sorted(room, key=lambda host: -round(math.log(room[host] / usual, MEMORY_STEP)))
        before = list(accumulate(map(self._speed, hosts), initial=0.0))
        ends = [0]
        for stage in range(1, stages):
            taken = before[ends[-1]]
            goal = taken + (before[-1] - taken) / (stages - stage + 1)
            possible = range(ends[-1] + 1, len(hosts) - (stages - stage) + 1)
            ends.append(min(possible, key=lambda end: round(abs(before[end] - goal), 6)))
        return [tuple(sorted(hosts[lo:hi])) for lo, hi in pairwise([*ends, len(hosts)])]

    def _speed(self, host: int) -> float:
        return self._shape.ranks[host] / slowdown(self._shape, self._shape.threads[host])

    def _settled(self, groups: Sequence[tuple[int, ...]]) -> _Settled:
        """The best of some rounds, in each of which the exact sizes correct the rough ones."""
        errors = [0.0] * len(groups)
        tried: dict[tuple[int, ...], _Settled] = {}
        for _ in range(MOST_ROUNDS):
            rough = self._cut(groups, errors)
            if (cuts := tuple(each.first_node for each in rough.layout.stages)) in tried:
                break
            costs = CostModel(self._spec, rough.layout)
            for stage, hosts in enumerate(groups):
                over = max(costs.memory(host).total - self._usable[host] for host in hosts)
                errors[stage] = over + self._usable[self._tightest(hosts)] - rough.nbytes[stage]
            costs = CostModel(self._spec, fitted(costs, self._usable, self._recompute))
            over = max(costs.memory(host).total - self._usable[host] for host in self._hosts)
            tried[cuts] = _Settled(max(over, 0), usual_step_seconds(costs), costs.layout)
        return min(tried.values(), key=lambda each: each[:2])

    def _tightest(self, hosts: Sequence[int]) -> int:
        return min(hosts, key=lambda host: self._usable[host] / self._shape.ranks[host])

    def _cut(self, groups: Sequence[tuple[int, ...]], errors: Sequence[float]) -> _Choice:
        costs, shape = self._costs, self._shape
        replicas = [sum(shape.ranks[host] for host in hosts) // shape.tp for hosts in groups]
        options = [
            self._options(hosts, replicas[stage:], errors[stage])
            for stage, hosts in enumerate(groups)
        ]
        stages, seconds, nbytes = [], [], []
        segments = pairwise(_cheapest_cuts([each.seconds for each in options]))
        for hosts, each, at in zip(groups, options, segments, strict=True):
            start, end = (costs.cuts[place] for place in at)
            share = self._whole_blocks(start.node, end.node, each.recompute[at])
            stages.append(StageLayout(start.node, hosts, int(each.slots[at]), share))
            seconds.append(each.seconds[at])
            nbytes.append(each.nbytes[at])
        # The first leaf's way there and back is a bubble, unless the next step fills it.
        flowing = max(seconds) * self._spec.graph.leaves
        bubble = np.dot(seconds, replicas) * (1 - 1 / len(groups))
        total = flowing + bubble * (_BUBBLE_LEFT if self._spec.train.delay else 1)
        return _Choice(replace(shape, stages=tuple(stages)), float(total), nbytes)

    def _options(self, hosts: Sequence[int], replicas: Sequence[int], error: float) -> _Options:
        """`replicas` counts those of this stage, and of each later one."""
        spec, shape, costs, host = self._spec, self._shape, self._costs, self._tightest(hosts)
        groups = shape.ranks[host] // shape.tp
        owned = groups / replicas[0]
        fixed = self._of_a_host + groups * self._of_a_replica + owned * self._of_owners
        fixed += groups * self._scratch + self._overhead.on(host)
        room = (self._usable[host] - error - fixed) / groups
        frames = costs.crossing[:, None] + costs.crossing[None, :]
        slot, smallest = self._slot + frames + 1, self._smallest_slot + frames + 1

        needed, _ = slot_limits(spec, replicas)
        share = np.clip((slot - room / needed) / np.maximum(slot - smallest, 1), 0, 1)
        if self._recompute is not None:
            share = np.full_like(share, self._recompute)
        slot -= share * (slot - smallest)
        slots = np.clip((room + 1) // slot, 1, needed)

        flops = costs.flops + (COST_OF_RECOMPUTING - 1) * share * costs.block_flops
        seconds = (1 + flops) / sum(map(self._speed, hosts)) * np.maximum(needed / slots, 1)
        lacking = np.maximum(slot - room - 1, 0) * groups / self._usable[host]
        seconds += (lacking > 0) * (1 + lacking) * _OVERFLOW * costs.flops[0, -1]
        return _Options(seconds, share, slots, fixed + groups * slots * slot)

    def _whole_blocks(self, start: int, end: int, share: float) -> float:
        """The least share that is a whole number of the blocks between two nodes."""
        blocks = len(blocks_of(self._spec.graph, range(start, end))) if share else 0
        return math.ceil(share * blocks) / blocks if blocks else 0.0


def _sums_bytes(info: ParameterInfo) -> int:
    return summed_bytes([info])


def _cheapest_cuts(seconds: Sequence[Table]) -> list[int]:
    """Where each stage begins, and the last one ends, given each stage's table."""
    places = len(seconds[0])
    backward = np.tril(np.full((places, places), np.inf))  # and empty segments
    unit = seconds[0][0, -1]
    best, starts = np.where(np.arange(places) == 0, 0.0, np.inf), []
    for table in seconds:
        totals = best[:, None] + (table / unit) ** _EVENNESS + backward
        starts.append(totals.argmin(0))
        best = totals.min(0)
    cuts = [places - 1]
    for start in reversed(starts):
        cuts.append(int(start[cuts[-1]]))
    return cuts[::-1]
