"""Quick estimates of how fast a division of the hosts and the model into stages would be.

Sizes are rough, and rates are usual ones, so the estimates serve only to rank divisions.
"""

import math
from collections.abc import Sequence
from functools import cache
from itertools import accumulate, pairwise
from statistics import fmean
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from samebits.layout.layout import HostShape, Layout, StageLayout
from samebits.layout.timing import CORE_SECONDS_A_BYTE
from samebits.planning.costs import COST_OF_RECOMPUTING, FRAMES_LEAVING, slowdown
from samebits.planning.overhead import Overhead, usable_bytes
from samebits.planning.ranking import usual_core_flops
from samebits.planning.segment_costs import LEVELS, SegmentCosts, Table
from samebits.planning.slots import slot_limits
from samebits.planning.steps import COST_OF_MUON
from samebits.planning.zones import ZoneShares, apart, zone_shares
from samebits.runtime.recomputed_blocks import Level
from samebits.spec import Spec

Hosts = tuple[int, ...]  # in rising order
_At = tuple[int, int] | tuple[slice, slice]  # one segment of a table, or all

# What a byte between zones counts as. Clouds charge about three times this, beside a spot core's
# price, but a job shouldn't give up much speed for the last few bytes. See journal/zones.md.
ZONE_CORE_SECONDS_A_BYTE = 1e-6
_EVENNESS = 8  # The cuts minimize the sum of this power of the stages' times.
_OVERFLOW = 1e3  # what a stage's time is multiplied by, for each host's worth that it lacks
_MOST_NETWORK = 0.5  # of a stage's arithmetic, or a small model would all go to one stage
# These are fitted to the simulation. See journal/resizing-stages.md.
_WEIGHT_OF_SLOWEST = 0.8  # the rest is that of stages which are nearly as slow
_SHARPNESS = 6  # of the change from waiting for the slowest stage to waiting for a free slot
_IN_CHAINS = 0.9  # what a slot's time is multiplied by, between equal stages
_CROSSING_LANES = 0.25  # and how much more between unequal ones, where leaves queue
_COST_OF_A_STAGE = 0.01  # of a step, since a longer chain more often has a slow host
_BUBBLE_LEFT = 0.25  # with a delay


class Division(NamedTuple):
    """Stage s has the hosts `groups[s]`, and goes from `cuts[s]` to `cuts[s + 1]`.

    Cuts are indices into `SegmentCosts.cuts`.
    """

    cuts: tuple[int, ...]
    groups: tuple[Hosts, ...]

    def with_host(self, host: int, stage: int) -> "Division":
        """The host leaves the stage that it had, if any."""
        groups = [
            tuple(x for x in each if x != host) if host in each else each for each in self.groups
        ]
        groups[stage] = tuple(sorted((*groups[stage], host)))
        return self._replace(groups=tuple(groups))


class _Group(NamedTuple):
    """All that matters about a stage's hosts."""

    hosts: int
    replicas: int
    flops: float  # a second
    zones: ZoneShares
    # Of the host with least memory for each replica:
    room: int
    replicas_there: int


class _Options(NamedTuple):
    """What a stage would do with each segment."""

    recompute: Table
    slots: Table
    lacking: Table  # the part of that host's memory by which it doesn't fit


class Estimator:
    """For the ranks, threads and TP degree of `shape`. `recompute` is the user's wish."""

    def __init__(
        self,
        spec: Spec,
        costs: SegmentCosts,
        shape: Layout,
        hosts: Sequence[HostShape],
        recompute: bool | None,
    ) -> None:
        self.costs, self._spec, self._shape, self._hosts = costs, spec, shape, hosts
        self._recompute, self._overhead = recompute, Overhead(spec.graph, shape)
        self._core_flops = usual_core_flops(spec.graph)
        self._scratch, self._slot, self._smallest_slot, self._logits = costs.activations(shape.tp)
        self._savings = costs.savings(shape.tp)
        self._errors: dict[tuple[int, int], float] = {}  # by the number of stages, and the stage
        self._group = cache(self._sum_up)
        self._options = cache(self._work_out_options)

    def speed(self, host: int) -> float:
        """In cores."""
        ranks = self._shape.ranks[host]
        cores = min(self._shape.threads[host], self._hosts[host].cores / ranks)
        return ranks / slowdown(self._shape, cores)

    def room(self, host: int) -> int:
        """The bytes that it has for its stage."""
        return usable_bytes(self._hosts[host]) - self._overhead.on(host)

    def tightest(self, hosts: Hosts) -> int:
        return min(hosts, key=lambda host: self.room(host) / self._shape.ranks[host])

    def cut(self, groups: Sequence[Hosts]) -> Division:
        """With the cuts that balance the stages' times, given what each must recompute."""
        tables = []
        for group, needed, options in self._stages(groups):
            seconds = self._busy(group, options.recompute, np.s_[:, :])
            seconds *= np.maximum(needed / options.slots, 1)
            tables.append(seconds + _penalty(options.lacking) * seconds[0, -1] * len(groups))
        return Division(_cheapest_cuts(tables), tuple(groups))

    def layout(self, division: Division) -> Layout:
        """With a guess at each stage's slots, and at what it recomputes."""
        stages, by_stage = [], self._stages(division.groups)
        for number, at in enumerate(pairwise(division.cuts)):
            start = self.costs.cuts[at[0]].node
            options = by_stage[number][2]
            share = float(options.recompute[at])
            stages.append(
                StageLayout(start, division.groups[number], int(options.slots[at]), share)
            )
        used = set().union(*division.groups)
        ranks = tuple(count * (host in used) for host, count in enumerate(self._shape.ranks))
        return replace(self._shape, ranks=ranks, stages=tuple(stages))

    def correct(self, division: Division, layout: Layout, free: Sequence[int]) -> None:
        """Learns from the exact bytes that each stage of the division's `layout` leaves `free`."""
        for number, at in enumerate(pairwise(division.cuts)):
            group, stage = self._group(division.groups[number]), layout.stages[number]
            slot = self._slot_bytes(self.costs.as_if_alike(at, stage.recompute))[at]
            rough = self._fixed_bytes(group)[at] + group.replicas_there * stage.slots * slot
            self._errors[len(free), number] = group.room - rough - free[number]

    def seconds(self, division: Division, exact: Layout | None = None) -> float:
        """For a step, with the price of its traffic between zones. It is huge if it doesn't fit.

        The slots and what is recomputed are guessed, unless the division's `exact` layout is given.
        """
        if not all(division.groups):
            return math.inf
        by_stage, segments = self._stages(division.groups), list(pairwise(division.cuts))
        groups = [group for group, _, _ in by_stage]
        busy, slots, lacking = [], [], 0.0
        for number, at in enumerate(segments):
            group, _, options = by_stage[number]
            share = options.recompute[at]
            if exact:
                share = self.costs.as_if_alike(at, exact.stages[number].recompute)
            busy.append(float(self._busy(group, share, at)))
            slots.append(exact.stages[number].slots if exact else options.slots[at])
            lacking += 0 if exact else options.lacking[at]
        seconds = _step_seconds(self._spec, busy, [group.replicas for group in groups], slots)
        price = self._zone_bytes(groups, segments) * ZONE_CORE_SECONDS_A_BYTE * self._core_flops
        seconds += price / sum(group.flops for group in groups)
        return seconds * (1 + (1 + lacking) * _OVERFLOW * bool(lacking))

    def neediest_first(self, division: Division) -> list[int]:
        """The stages, from the one that another host would help most."""
        pairs = zip(self._stages(division.groups), pairwise(division.cuts), strict=True)
        needs = [
            (options.lacking[at], float(self._busy(group, options.recompute[at], at)))
            for (group, _, options), at in pairs
        ]
        return sorted(range(len(needs)), key=needs.__getitem__, reverse=True)

    def _sum_up(self, hosts: Hosts) -> _Group:
        ranks, tp, tightest = self._shape.ranks, self._shape.tp, self.tightest(hosts)
        return _Group(
            len(hosts),
            sum(ranks[host] for host in hosts) // tp,
            sum(map(self.speed, hosts)) * self._core_flops,
            zone_shares((self._hosts[host].zone, ranks[host]) for host in hosts),
            self.room(tightest),
            ranks[tightest] // tp,
        )

    def _stages(self, hosts: Sequence[Hosts]) -> list[tuple[_Group, int, _Options]]:
        """Each one's hosts, the slots that it needs, and its options."""
        groups, found = list(map(self._group, hosts)), []
        replicas = [group.replicas for group in groups]
        for number, group in enumerate(groups):
            needed, most = slot_limits(self._spec, replicas[number:])
            error = self._errors.get((len(groups), number), 0.0)
            found.append(
                (group, needed, self._options(group._replace(zones=()), needed, most, error))
            )
        return found

    def _work_out_options(self, group: _Group, needed: int, most: int, error: float) -> _Options:
        fixed = self._fixed_bytes(group)
        room = (group.room - error - fixed) / group.replicas_there
        largest, smallest = self._slot_bytes(0.0), self._slot_bytes(1.0)
        possible = np.clip(np.floor((room + 1) / smallest), 1, needed)
        to_save = (largest - room / possible) / np.maximum(self._slot - self._smallest_slot, 1)
        share = np.interp(to_save, self._savings, LEVELS)
        if self._recompute is not None:
            share = np.full_like(share, self._recompute)
        rungs = np.maximum(int(Level.ATTENTION) * self.costs.blocks, self._logits > 0)
        share = np.ceil(share * rungs) / np.maximum(rungs, 1)
        slot = self._slot_bytes(share)
        slots = np.clip(np.floor((room + 1) / slot), 1, most)
        lacking = np.maximum(slot - room - 1, 0) * group.replicas_there / max(group.room, 1)
        return _Options(share, slots, lacking)

    def _fixed_bytes(self, group: _Group) -> Table:
        """All but the slots, on the tightest host."""
        costs, has_peers = self.costs, group.hosts > 1
        owners = costs.of_owners + has_peers * costs.between_owners
        replica = costs.of_a_replica + self._scratch + FRAMES_LEAVING * costs.frames
        coded = 1 if self._spec.train.delay else 1 - 1 / group.hosts
        on_host = costs.of_a_host + coded * costs.coded_sums
        return on_host + group.replicas_there * (replica + owners / group.replicas)

    def _slot_bytes(self, recompute: Table | float) -> Table:
        saved: Table = np.asarray(np.interp(recompute, LEVELS, self._savings))
        saved = saved * (self._slot - self._smallest_slot) + (recompute == 1) * self._logits
        return self._slot - saved + self.costs.frames + 1

    def _busy(self, group: _Group, recompute: Table | float, at: _At) -> Table:
        """The seconds of a step for which a stage's cores have work, the network's included."""
        costs, leaves = self.costs, self._spec.graph.leaves
        twice = costs.repeated_work(recompute) * costs.block_flops[at]
        again = (COST_OF_RECOMPUTING - 1) * (twice + (recompute == 1) * costs.output_flops[at])
        flops = leaves * (1 + costs.flops[at] + again) + COST_OF_MUON * costs.muon_flops[at]
        sent = leaves * costs.frames[at] + self._exchanged(group, at) * (1 - 1 / group.hosts)
        network = np.minimum(sent * CORE_SECONDS_A_BYTE * self._core_flops, _MOST_NETWORK * flops)
        seconds: Table = (flops + network) / group.flops
        return seconds

    def _exchanged(self, group: _Group, at: _At) -> Table:
        """The bytes of a step's sums, weights and matrices, as if none stayed on its own host."""
        nbytes: Table = group.hosts * self.costs.sums_and_weights[at] + self.costs.muon_bytes[at]
        return nbytes

    def _zone_bytes(self, groups: Sequence[_Group], segments: Sequence[tuple[int, int]]) -> float:
        total = 0.0
        for group, before, at in zip(groups, (groups[0], *groups), segments, strict=False):
            total += float(self._exchanged(group, at)) * apart(group.zones, group.zones)
            there_and_back = 2 * self._spec.graph.leaves * self.costs.crossing[at[0]]
            total += there_and_back * apart(before.zones, group.zones)
        return total


def _penalty(lacking: Table) -> Table:
    return (lacking > 0) * (1 + lacking) * _OVERFLOW


def _step_seconds(
    spec: Spec, busy: Sequence[float], replicas: Sequence[int], slots: Sequence[float]
) -> float:
    """Leaves flow as fast as the slowest stage lets them, or as a stage's slots come free."""
    leaves = spec.graph.leaves
    usual = math.pow(sum(each**_EVENNESS for each in busy) / len(busy), 1 / _EVENNESS)
    by_work = _WEIGHT_OF_SLOWEST * max(busy) + (1 - _WEIGHT_OF_SLOWEST) * usual
    passes = [each * count / leaves for each, count in zip(busy, replicas, strict=True)]
    # A leaf holds a slot for its way through this stage and all later ones, and back.
    held = list(accumulate(reversed(passes)))[::-1]
    by_slots = max(leaves * held[at] / (slots[at] * replicas[at]) for at in range(len(busy) - 1))
    by_slots *= _IN_CHAINS + _CROSSING_LANES * fmean(a != b for a, b in pairwise(replicas))
    flowing = math.pow(by_work**_SHARPNESS + by_slots**_SHARPNESS, 1 / _SHARPNESS)
    flowing *= 1 + _COST_OF_A_STAGE * len(busy)
    # The first leaf's way there and back is a bubble, unless the next step fills it.
    bubble = held[0] * (1 - 1 / len(busy))
    return flowing + bubble * (_BUBBLE_LEFT if spec.train.delay else 1)


def _cheapest_cuts(seconds: Sequence[Table]) -> tuple[int, ...]:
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
    return tuple(reversed(cuts))
