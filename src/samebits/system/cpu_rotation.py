"""A host's replicas take turns on its cores.

The CPUs of a virtual machine differ in speed, by up to half, with whatever else runs on the same
physical cores. Replicas have equal work, so if each kept its cores, every step would wait for the
slowest. Moving them all round many times a step gives each the mean speed.
"""

import os
from collections import defaultdict, deque
from collections.abc import Sequence
from contextlib import suppress

from samebits.system import machine
from samebits.system.loop import Loop
from samebits.system.processes import Child

TURNS_A_STEP = 24
SHORTEST_TURN = 0.02  # seconds; a move empties a rank's caches
SHORTEST_TEAM_TURN = 0.2  # a rank's threads must also learn the speeds of their new cores
FEWEST_TURNS = 4  # in a step; fewer would even nothing out

Replica = Sequence[Child]


class CpuRotation:
    """Passes each replica's cores on to the next one. A rank never leaves its NUMA node."""

    def __init__(self, loop: Loop, replicas: Sequence[Replica], threads: int = 1) -> None:
        self._loop, self._replicas = loop, replicas
        self._shortest = SHORTEST_TURN if threads == 1 else SHORTEST_TEAM_TURN
        self._rings: list[tuple[list[Replica], deque[list[set[int]]]]] | None = None
        self._step_seconds = 0.0
        self._moving = False

    def after_step(self, seconds: float) -> None:
        """Set the pace by a step that every rank has finished, and so has pinned itself for."""
        if self._rings is None:
            self._rings = []
            with suppress(ProcessLookupError):  # the generation is over anyway
                self._form_rings()
        self._step_seconds = seconds
        if not self._moving:
            self._move()

    def stop(self) -> None:
        self._rings = []

    def _form_rings(self) -> None:
        alike: dict[object, list[tuple[Replica, list[set[int]]]]] = defaultdict(list)
        ours = os.sched_getaffinity(0)
        for replica in self._replicas:
            cores = [os.sched_getaffinity(rank.pid) for rank in replica]
            if ours not in cores:  # pinned
                alike[tuple(map(machine.memory_nodes, cores))].append((replica, cores))
        self._rings = [
            ([replica for replica, _ in ring], deque(cores for _, cores in ring))
            for ring in alike.values()
            if len(ring) > 1
        ]

    def _move(self) -> None:
        self._moving = bool(self._rings) and self._step_seconds >= FEWEST_TURNS * self._shortest
        if not self._moving:
            return
        for replicas, places in self._rings or ():
            places.rotate(-1)
            for replica, place in zip(replicas, places, strict=True):
                for rank, cores in zip(replica, place, strict=True):
                    _pin(rank, cores)
        self._loop.later(max(self._shortest, self._step_seconds / TURNS_A_STEP), self._move)


def _pin(rank: Child, cores: set[int]) -> None:
    if rank.code is None:  # or its id may be another process's by now
        with suppress(OSError):  # a thread has just ended, or a core was taken away
            for thread in os.listdir(f"/proc/{rank.pid}/task"):
                os.sched_setaffinity(int(thread), cores)
