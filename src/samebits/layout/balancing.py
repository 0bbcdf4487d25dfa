"""Less work for a slow host. Rank 0 measures the hosts' speeds, and decides each step's stages."""

import math
from collections import deque
from collections.abc import Mapping
from itertools import pairwise
from statistics import median, median_low
from typing import NamedTuple

from samebits.layout.search import Room, even_stages, fastest
from samebits.layout.stages import Stage, by_replica
from samebits.layout.timing import Speeds, Workload, expected, predict

# A speed is the median of this many steps', so that late steps change nothing. But when the last
# few are all this far from it on one side, and twice as far as is usual, the host has changed.
SAMPLES = 9
LAST_FEW = 3
SHIFT = 0.2
# New stages must promise to save this part of a step, since they cost new programs, and this much
# of the hosts' jitter, since the speeds are uncertain. Uneven ones must keep some of their gain.
LEAST_GAIN = 0.02
GAIN_BY_JITTER = 0.5
WORTH_KEEPING = 0.99
# What a search takes, and making programs. Steps run for REST times as long before the next search.
SEARCH_SECONDS_A_HOST = 0.006
SEARCH_SECONDS_A_REPLICA = 0.002
CHANGE_SECONDS_A_USE = 0.003
REST = 30
# After this many steps, a host left with no work is tried again, and so are stages that didn't pay.
RETRY = 64
LEAST_LOAD = 0.05  # leaves; a host's time for fewer says little about its pace


class _Step(NamedTuple):
    paces: Mapping[int, float]
    seconds: float


class LoadBalancer:
    """What the simulation leaves out of a step is measured, apart for even and uneven stages."""

    def __init__(self, work: Workload, room: Room) -> None:
        self._work, self._room = work, room
        self._even = even_stages(work)
        self._paces = [deque[float](maxlen=SAMPLES) for _ in work.layout.ranks]
        self._bytes = deque[float](maxlen=SAMPLES)
        self._seen = [0] * len(self._paces)
        self._steps = self._last_uneven = 0
        self._unexplained: dict[bool, float] = {}  # seconds, by whether the stages were even
        self._adopt(self._even)

    def remember(self, paces: Mapping[int, float], byte: float) -> None:
        """Start from the speeds that hosts had in an earlier generation."""
        self._record(paces, byte)
        if paces:
            self._search()

    def observe(self, compute: Mapping[int, float], seconds: float, byte: float) -> None:
        """Take in a step's `seconds`, each host's `compute` seconds, and a byte's on a link."""
        self._steps += 1
        loads = self._loads
        paces = {host: took / loads[host] for host, took in compute.items() if host in loads}
        if self._steps == 2:  # the first step also faulted memory in
            for samples in (*self._paces, self._bytes):
                samples.clear()
        self._record(paces, byte)
        self._age += 1
        if self._age > 1:  # the first step of any stages also makes their programs
            self._recent.append(_Step(paces, seconds))
        if self.stages is not self._even:
            self._last_uneven = self._steps
        elif self._steps - self._last_uneven >= RETRY:
            self._unexplained.pop(False, None)
        self._rest -= seconds
        if self._rest <= 0 and any(self._paces) and (self._recent or self._steps == 1):
            self._search()

    def speeds(self) -> Speeds | None:
        """A host that hasn't been timed is taken to be like the others."""
        known = [median(samples) for samples in self._paces if samples]
        if not known:
            return None
        paces = (median(samples or known) for samples in self._paces)
        return Speeds(tuple(paces), median(self._bytes or [0.0]), self._jitter())

    def _jitter(self) -> float:
        """From the median change between two steps, which is 0.954 standard deviations."""
        changes = [abs(math.log(b / a)) for samples in self._paces for a, b in pairwise(samples)]
        return median(changes or [0.0]) / 0.954

    def _record(self, paces: Mapping[int, float], byte: float) -> None:
        far = max(SHIFT, 2 * self._jitter())
        for host, samples in enumerate(self._paces):
            if host in paces:
                samples.append(paces[host])
                offsets = [math.log(pace / median(samples)) for pace in list(samples)[-LAST_FEW:]]
                if min(offsets) > far or max(offsets) < -far:
                    self._paces[host] = deque(list(samples)[-LAST_FEW:], SAMPLES)
                self._seen[host] = self._steps
            elif self._steps - self._seen[host] >= RETRY:
                samples.clear()
        if byte:
            self._bytes.append(byte)

    def _search(self) -> None:
        work, speeds = self._work, self.speeds()
        if speeds is None:
            return
        self._rest = REST * SEARCH_SECONDS_A_HOST * len(self._paces)
        self._rest += REST * SEARCH_SECONDS_A_REPLICA * work.layout.replicas
        if len(self._recent) > 1:
            gaps = (self._gap(step, speeds) for step in self._recent)
            self._unexplained[self.stages is self._even] = median_low(gaps)
        even_gap = self._unexplained.get(True, 0.0)
        uneven_gap = self._unexplained.get(False, even_gap)
        if True not in self._unexplained:
            even_gap = uneven_gap

        best, seconds = self._even, expected(work, self._even, speeds) + even_gap
        if self.stages is not self._even:
            kept = expected(work, self.stages, speeds) + uneven_gap
            if kept < WORTH_KEEPING * seconds:
                best, seconds = self.stages, kept
        ideal = work.leaves / sum(1 / pace for pace in work.replica_paces(speeds))
        goal = seconds * (1 - max(LEAST_GAIN, GAIN_BY_JITTER * speeds.jitter))
        if ideal + uneven_gap < goal:
            new, _ = fastest(work, self._room, speeds)
            promised = expected(work, new, speeds) + uneven_gap
            if promised < goal and new not in (self._even, best):
                best = new
        if best is not self.stages:
            self._adopt(best)

    def _gap(self, step: _Step, speeds: Speeds) -> float:
        paces = tuple(step.paces.get(host, pace) for host, pace in enumerate(speeds.paces))
        return step.seconds - predict(self._work, self.stages, Speeds(paces, speeds.byte)).seconds

    def _adopt(self, stages: list[Stage]) -> None:
        work, own = self._work, by_replica(stages)
        self.stages = stages
        self._age, self._recent = 0, deque[_Step](maxlen=2 * LAST_FEW)
        self._rest = REST * CHANGE_SECONDS_A_USE * work.uses
        self._loads: dict[int, float] = {}  # each host's busiest replica's, in leaves
        for replica, hosts in enumerate(work.layout.replica_hosts()):
            if (load := work.load(own.get(replica, ()))) >= LEAST_LOAD:
                self._loads |= {host: max(load, self._loads.get(host, 0.0)) for host in hosts}
