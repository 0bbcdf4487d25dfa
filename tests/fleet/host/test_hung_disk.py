import threading

import numpy as np
import pytest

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
    monkeypatch.setattr(disk_arrays, "on_disk", on_disk)
    monkeypatch.setattr(machine, "available_memory", available_memory)
    states = [owner.empty(LEAST_FILE_BYTES) for _ in range(1 + 2 * has_memory)]
    assert owner.on_disk == (0 if has_memory else states[0].nbytes) and len(asked) <= 1
    is_back.set()
