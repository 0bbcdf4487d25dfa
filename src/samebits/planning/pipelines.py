"""Chooses pipeline stages: their hosts, their cuts, and what each keeps or recomputes.

Hosts are divided about evenly, and cuts then balance the stages' times. `Estimator` ranks many such
divisions by rough sizes, and `slots` fits the best few to their hosts exactly. A running job also
tries its present division, which `Moves` gives a head start.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import accumulate, chain, groupby, pairwise
from statistics import fmean, median, mode
from typing import NamedTuple

from samebits.config import LayoutWishes
from samebits.errors import Refused
from samebits.graph.cuts import Cuts
from samebits.graph.graph import Graph
from samebits.layout.layout import HostShape, Layout
from samebits.planning.costs import CostModel
from samebits.planning.divisions import Division, Estimator, Hosts
from samebits.planning.moves import Earlier, Moves
from samebits.planning.overhead import usable_bytes, with_usual_memory
from samebits.planning.ranking import simulated_seconds
from samebits.planning.segment_costs import SegmentCosts
from samebits.planning.slots import fitted, slot_limits
from samebits.spec import Spec
from samebits.text import count

MOST_STAGES = 32  # that are tried, unless the user asks for more
MOST_FITTED = 4  # divisions, for which the sizes are worked out exactly
MOST_ROUNDS = 3  # of correcting the rough sizes
MEMORY_STEP = 1.25  # the ratio between two classes of hosts
SMALLEST_ZONE = 0.4  # that gets a stage of its own, as a part of a usual stage's hosts
NEARBY = 2  # A running job first tries up to so many stages more or fewer, and half as many.
ESTIMATES_ERROR = 1.06  # At a job's start, a simulated step picks among divisions this close.
GAIN_OF_A_SHAPE = (
    1.1  # what other ranks and threads must promise, so that a job doesn't go to and fro
)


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


def best_pipeline(
    spec: Spec,
    shapes: Sequence[Layout],
    hosts: Sequence[HostShape],
    wishes: LayoutWishes,
    earlier: Earlier | None,
) -> CostModel:
    """Of the fastest layout that was found to fit, or else of the one that came nearest.

    The first of the `shapes` is preferred. Others can gain only where memory slows it down, and
    their sizes take seconds to work out, so a rough estimate must speak for them first.
    """
    searches = (PipelineSearch(spec, shape, hosts, wishes, earlier) for shape in shapes)
    best = next(searches).best()
    while (best.lacking or _is_short_of_memory(best.costs)) and (search := next(searches, None)):
        goal = math.inf if best.lacking else best.seconds / GAIN_OF_A_SHAPE
        if best.lacking or search.may_beat(goal):
            other = search.best()
            if (other.lacking, other.seconds) < (best.lacking, goal):
                best = other
    return best.costs


def _is_short_of_memory(costs: CostModel) -> bool:
    replicas = [len(stage.ranks) // costs.layout.tp for stage in costs.stages]
    return any(
        stage.recompute or stage.slots < slot_limits(costs.spec, replicas[stage.number :])[0]
        for stage in costs.stages
    )


def _unevenness(division: Division) -> int:
    return sum(len(hosts) ** 2 for hosts in division.groups)


class _Fitted(NamedTuple):
    lacking: int  # the bytes by which it doesn't fit
    seconds: float
    costs: CostModel


class PipelineSearch:
    """For the ranks, threads and TP degree of `shape`."""

    def __init__(
        self,
        spec: Spec,
        shape: Layout,
        hosts: Sequence[HostShape],
        wishes: LayoutWishes,
        earlier: Earlier | None,
    ) -> None:
        self._spec, self._shape, self._hosts, self._wishes = spec, shape, hosts, wishes
        self._offered = [host for host, ranks in enumerate(shape.ranks) if ranks]
        self._before = earlier.layout.stages if earlier else ()
        nodes = [stage.first_node for stage in self._before]
        costs = SegmentCosts(spec, least_cuts=(wishes.stages or 2) - 1, also=nodes)
        self._estimator = Estimator(spec, costs, shape, hosts, wishes.recompute)
        self._moves = Moves(costs, earlier, self._offered, wishes.link_gbit)
        most = min(MOST_STAGES, len(self._offered), len(costs.cuts) - 1)
        self._counts = [wishes.stages] if wishes.stages else range(2, most + 1)
        self._fitted: dict[Division, _Fitted] = {}

    def may_beat(self, seconds: float) -> bool:
        """By rough sizes alone. A running job looks only near its present division."""
        divisions = self._divisions(self._offered, self._counts)
        if kept := self._moves.survivors:
            even = self._with_joiners(kept, _unevenness)
            near = self._divisions(self._offered, self._counts_near(len(even.groups)))
            divisions = chain([even] * all(even.groups), near)
        return any(self._seconds(division) < seconds for division in divisions)

    def best(self) -> _Fitted:
        if kept := self._moves.survivors:
            # Rough sizes can send a joiner past a stage that lost a host, so both ways are fitted.
            even = self._with_joiners(kept, _unevenness)
            if len(even.groups) in self._counts and all(even.groups):
                self._fit(even)
            self._try_near(self._with_joiners(kept, self._estimator.seconds))
            if self._least_seconds() < math.inf:
                return self._ranked()[0]
        self._try(self._divisions(self._offered, self._counts), ESTIMATES_ERROR)
        if self._least_seconds() == math.inf:  # The most stages take the least memory.
            self._try(self._divisions(self._offered, self._counts[-1:]))
        limit = self._least_seconds() * ESTIMATES_ERROR
        close = [x for x in self._ranked() if not x.lacking and x.seconds <= limit]
        if len(close) > 1 and len({host.zone for host in self._hosts}) == 1:
            return min(close, key=lambda x: simulated_seconds(x.costs, self._wishes.link_gbit))
        return self._ranked()[0]

    def _ranked(self) -> list[_Fitted]:
        return sorted(self._fitted.values(), key=lambda each: each[:2])

    def _seconds(self, division: Division, exact: Layout | None = None) -> float:
        return self._estimator.seconds(division, exact) * self._moves.handicap(division)

    def _least_seconds(self) -> float:
        return min((x.seconds for x in self._fitted.values() if not x.lacking), default=math.inf)

    def _counts_near(self, stages: int) -> list[int]:
        return [x for x in self._counts if abs(x - stages) <= NEARBY or x == stages // 2]

    def _try_near(self, kept: Division) -> None:
        stages, working = len(kept.groups), list(chain(*kept.groups))
        others: list[Division] = []
        if stages in self._counts and all(kept.groups):
            self._fit(kept)
            balanced = kept
            for _ in range(MOST_ROUNDS):
                if (balanced := self._with_moves(balanced)) in self._fitted:
                    break
                self._fit(balanced)
            others += map(self._estimator.cut, (kept.groups, balanced.groups))
        counts = self._counts_near(stages)
        others += self._divisions(working, counts)
        if idle := sorted(set(self._offered) - set(working)):
            others += self._divisions(working + idle, counts)
        self._try(others)

    def _try(self, divisions: Iterable[Division], leeway: float = 1.0) -> None:
        """Fits the likeliest, if they seem to be within `leeway` of the best so far.

        Exact sizes then correct the rough ones, which may move the cuts.
        """
        for division in sorted(dict.fromkeys(divisions), key=self._seconds)[:MOST_FITTED]:
            for _ in range(MOST_ROUNDS):
                if self._seconds(division) >= leeway * self._least_seconds():
                    break
                self._fit(division)
                division = self._estimator.cut(division.groups)

    def _fit(self, division: Division) -> None:
        if division in self._fitted:
            return
        usable = list(map(usable_bytes, self._hosts))
        layout = self._estimator.layout(division)
        costs = fitted(self._spec, layout, usable, self._wishes.recompute, self._before)
        free = [min(usable[x] - costs.memory(x).total for x in hosts) for hosts in division.groups]
        self._estimator.correct(division, costs.layout, free)
        seconds = self._seconds(division, costs.layout)
        self._fitted[division] = _Fitted(max(-min(free), 0), seconds, costs)

    def _with_joiners(self, division: Division, cost: Callable[[Division], float]) -> Division:
        """Each host without a stage goes to the one in its zone that gives the least `cost`.

        A small one may help nowhere, and then gets no ranks.
        A stage that has lost all its hosts takes a joiner, or else one from the largest stage.
        """
        placed = set().union(*division.groups)
        usual = set(with_usual_memory([host.memory for host in self._hosts]))
        joiners = sorted(set(self._offered) - placed, key=lambda host: (host not in usual, host))
        for stage, hosts in enumerate(division.groups):
            largest = max(division.groups, key=len)
            if not hosts and (joiners or len(largest) > 1):
                division = division.with_host(joiners.pop(0) if joiners else largest[-1], stage)
        zones = self._main_zones(division)
        for host in joiners:
            stages = self._stages_for(host, zones, range(len(zones)))
            options = [division.with_host(host, stage) for stage in stages]
            options += [] if host in usual else [division]
            division = min(options, key=cost)
        return division

    def _with_moves(self, division: Division) -> Division:
        """Hosts move one by one while that shortens a step. Returns the best stop on that way."""
        way, seconds = [division], self._estimator.seconds
        while moves := list(self._single_moves(way[-1])):
            if seconds(best := min(moves, key=seconds)) >= seconds(way[-1]):
                break
            way.append(best)
        return self._with_fewest_moved(min(way, key=self._seconds))

    def _with_fewest_moved(self, division: Division) -> Division:
        """A survivor that has left its stage changes places with a newcomer there, if that pays."""
        for home, stayers in enumerate(self._moves.stayers):
            for host in sorted(set(stayers) - set(division.groups[home])):
                away = next(at for at, hosts in enumerate(division.groups) if host in hosts)
                newcomers = (x for x in division.groups[home] if x not in stayers)
                swaps = [division.with_host(x, away).with_host(host, home) for x in newcomers]
                division = min([division, *swaps], key=self._seconds)
        return division

    def _single_moves(self, division: Division) -> Iterator[Division]:
        """A host of each kind goes to its zone's neediest stage, or from the least needy to any."""
        ranked, zones = self._estimator.neediest_first(division), self._main_zones(division)
        for stage, hosts in enumerate(division.groups):
            stayers = self._moves.stayers[stage]
            # The last of a kind moves, so one that is new here goes before one that isn't.
            movers = sorted(hosts, key=stayers.__contains__, reverse=True) if hosts[1:] else ()
            kinds = {(self._hosts[x].zone, self._estimator.speed(x)): x for x in movers}
            for host in kinds.values():
                targets = self._stages_for(host, zones, ranked)
                for target in set(targets if stage == targets[-1] else targets[:1]) - {stage}:
                    yield division.with_host(host, target)

    def _main_zones(self, division: Division) -> list[str]:
        return [mode([self._hosts[x].zone for x in hosts] or [""]) for hosts in division.groups]

    def _stages_for(self, host: int, zones: Sequence[str], stages: Sequence[int]) -> Sequence[int]:
        """Those in the host's zone, or all if it has none."""
        return [stage for stage in stages if zones[stage] == self._hosts[host].zone] or stages

    def _divisions(self, hosts: Sequence[int], counts: Iterable[int]) -> Iterator[Division]:
        """One for each number of stages. Each stage lies in one zone, but the largest zone takes in
        the hosts of those that are too small for a stage."""
        lined_up = self._line_up(hosts)
        zones = [list(run) for _, run in groupby(lined_up, lambda host: self._hosts[host].zone)]
        largest, *others = sorted(zones, key=len, reverse=True)
        for stages in (each for each in counts if each <= len(hosts)):
            least = SMALLEST_ZONE * len(hosts) / stages
            large = [largest, *(zone for zone in others[: stages - 1] if len(zone) >= least)]
            guests = [host for zone in others[len(large) - 1 :] for host in zone]
            own = [zone + guests * (zone is largest) for zone in zones if zone in large]
            runs = map(self._runs, own, self._stages_by_zone(own, stages))
            yield self._estimator.cut(list(chain(*runs)))

    def _line_up(self, hosts: Sequence[int]) -> list[int]:
        """Zone by zone. A stage's tightest host limits it, so like also goes with like.

        Early stages keep most activations, and so get the roomiest hosts. Otherwise hosts stay in
        their order.
        """
        room = {x: max(usable_bytes(self._hosts[x]), 1) / self._shape.ranks[x] for x in hosts}
        usual, zones = median(room.values()), [self._hosts[host].zone for host in hosts]
        middles = {x: fmean(at for at, zone in enumerate(zones) if zone == x) for x in set(zones)}

        def place(host: int) -> tuple[float, str, int]:
            zone = self._hosts[host].zone
            return middles[zone], zone, -round(math.log(room[host] / usual, MEMORY_STEP))

        return sorted(hosts, key=place)

    def _stages_by_zone(self, zones: Sequence[Sequence[int]], stages: int) -> list[int]:
        """Each has one, and each further one goes to the zone whose stages are largest."""
        counts = [1] * len(zones)
        speeds = [sum(map(self._estimator.speed, hosts)) for hosts in zones]
        for _ in range(stages - len(zones)):
            divisible = (at for at, hosts in enumerate(zones) if counts[at] < len(hosts))
            counts[max(divisible, key=lambda at: speeds[at] / (counts[at] + 0.5))] += 1
        return counts

    def _runs(self, hosts: Sequence[int], stages: int) -> list[Hosts]:
        """Runs of about equal speed."""
        before = list(accumulate(map(self._estimator.speed, hosts), initial=0.0))
        ends = [0]
        for stage in range(1, stages):
            taken = before[ends[-1]]
            goal = taken + (before[-1] - taken) / (stages - stage + 1)
            possible = range(ends[-1] + 1, len(hosts) - (stages - stage) + 1)
            ends.append(min(possible, key=lambda end: round(abs(before[end] - goal), 6)))
        return [tuple(sorted(hosts[lo:hi])) for lo, hi in pairwise([*ends, len(hosts)])]
