import math
import threading

import numpy as np
import pytest

from samebits.errors import Refused, Unavailable
from samebits.fleet.host import memory
from samebits.fleet.host.memory import LEAST_FILE_BYTES, Memory
from samebits.system import disk_arrays, machine


@pytest.mark.parametrize("has_memory", [True, False])
def test_a_state_waits_for_a_hung_disk_only_if_memory_is_short(monkeypatch, has_memory):
    def on_disk(shapes, dtype):
        asked.append(shapes)
        is_back.wait()
        return {0: np.zeros(shapes[0], dtype)[:]}

    def available_memory():
        if not has_memory:
            is_back.set()
        return has_memory << 40

    asked, is_back, owner = [], threading.Event(), Memory(0)
    monkeypatch.setattr(memory, "HUNG_SECONDS", 0.01)
    monkeypatch.setattr(memory, "HUNG_LOOKS", 10**6)
    monkeypatch.setattr(disk_arrays, "on_disk", on_disk)
    monkeypatch.setattr(machine, "available_memory", available_memory)
    states = [owner.empty(LEAST_FILE_BYTES) for _ in range(1 + 2 * has_memory)]
    assert owner.on_disk == (0 if has_memory else states[0].nbytes) and len(asked) <= 1
    is_back.set()


def test_a_host_that_needs_its_hung_disk_gives_up(monkeypatch):
    is_back = threading.Event()
    monkeypatch.setattr(memory, "HUNG_SECONDS", 0.01)
    monkeypatch.setattr(disk_arrays, "on_disk", lambda *_: [is_back.wait(60)])
    monkeypatch.setattr(machine, "available_memory", lambda: 0)
    with pytest.raises(Unavailable, match="disk has not answered"):
        Memory(0).empty(LEAST_FILE_BYTES)
    is_back.set()


class FullDisk:
    """It has room once a state has been starved for so many tries."""

    def __init__(self, monkeypatch, has_memory, tries):
        self.owner, self.tries, self.starved = Memory(0), tries, 0
        monkeypatch.setattr(memory, "DISK_SECONDS", 0.0)
        monkeypatch.setattr(memory, "RETRY_SECONDS", 0.001)
        monkeypatch.setattr(disk_arrays, "on_disk", self.on_disk)
        monkeypatch.setattr(machine, "available_memory", lambda: has_memory << 40)

    def on_disk(self, shapes, dtype):
        self.starved += self.owner.is_starved
        if self.starved < self.tries:
            raise Refused("The disk is full.")
        return {0: np.zeros(shapes[0], dtype)[:]}


@pytest.mark.parametrize("has_memory", [True, False])
def test_a_state_waits_for_a_full_disk_only_if_memory_is_short(monkeypatch, has_memory):
    disk = FullDisk(monkeypatch, has_memory, tries=5)
    assert disk.owner.is_a_file(disk.owner.empty(LEAST_FILE_BYTES)) != has_memory
    assert disk.starved == (0 if has_memory else 5) and not disk.owner.is_starved


def test_only_one_state_waits_for_a_disk_that_stays_full(monkeypatch):
    disk = FullDisk(monkeypatch, has_memory=False, tries=math.inf)
    monkeypatch.setattr(memory, "STARVED_SECONDS", 0.02)
    first = disk.owner.empty(LEAST_FILE_BYTES)
    monkeypatch.setattr(memory, "STARVED_SECONDS", 60.0)
    disk.tries = disk.starved + 1
    second = disk.owner.empty(LEAST_FILE_BYTES)
    assert not (disk.owner.is_a_file(first) or disk.owner.is_a_file(second))
