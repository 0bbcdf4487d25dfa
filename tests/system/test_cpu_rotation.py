import os
import subprocess

import pytest

from samebits.system import machine
from samebits.system.cpu_rotation import CpuRotation
from samebits.system.processes import Child

CPUS = [{cpu} for cpu in sorted(os.sched_getaffinity(0))[:2]]


class Timers:
    def __init__(self):
        self.due = []

    def later(self, seconds, callback):
        self.due.append(callback)

    def tick(self):
        self.due.pop()()


@pytest.fixture
def ranks(monkeypatch):
    monkeypatch.setattr(machine, "memory_nodes", lambda cpus: frozenset())
    sleepers = [subprocess.Popen(["sleep", "600"]) for _ in CPUS]
    for sleeper, cpu in zip(sleepers, CPUS, strict=True):
        os.sched_setaffinity(sleeper.pid, cpu)
    yield [Child(sleeper.pid, None) for sleeper in sleepers]
    for sleeper in sleepers:
        sleeper.kill()
        sleeper.wait()


def places(ranks):
    return [os.sched_getaffinity(rank.pid) for rank in ranks]


def test_replicas_swap_cores_until_stopped(ranks):
    timers = Timers()
    turns = CpuRotation(timers, [[rank] for rank in ranks])
    turns.after_step(1.0)
    turns.after_step(1.0)
    assert (places(ranks), len(timers.due)) == (CPUS[::-1], 1)
    timers.tick()
    assert places(ranks) == CPUS
    turns.stop()
    timers.tick()
    assert (places(ranks), timers.due) == (CPUS, [])


@pytest.mark.parametrize("reason", ["short steps", "one replica", "two NUMA nodes", "threads"])
def test_nothing_moves_where_it_would_not_help(ranks, monkeypatch, reason):
    if reason == "two NUMA nodes":
        monkeypatch.setattr(machine, "memory_nodes", frozenset)
    timers = Timers()
    replicas = [ranks] if reason == "one replica" else [[rank] for rank in ranks]
    turns = CpuRotation(timers, replicas, threads=2 if reason == "threads" else 1)
    turns.after_step({"short steps": 0.01, "threads": 0.5}.get(reason, 1.0))
    assert (places(ranks), timers.due) == (CPUS, [])
