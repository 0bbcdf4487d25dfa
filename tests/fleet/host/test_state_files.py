"""A state in a file is a cache. If the disk changes it, only its owner has more to do."""

import os
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

from samebits.errors import Unavailable
from samebits.fleet.host import memory
from samebits.fleet.host.state import State
from samebits.fleet.weight_coding import Rows
from tests.fleet.host.owners import Fleet
from tests.fleet.host.test_owner import check_every_checkpoint
from tests.fleet.host.test_owner_faults import matrix, recorded

pytestmark = pytest.mark.slow


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    monkeypatch.setattr(memory, "LEAST_FILE_BYTES", 4 * matrix().size + 1)  # more than a total
    with Fleet(recorded(), tmp_path, memory_bytes=0) as fleet:
        fleet.stop_at(2)
        yield fleet


@pytest.mark.parametrize("use", ["update", "save", "hand over", "serve"])
@pytest.mark.parametrize("is_lost", [False, True])
def test_a_state_whose_file_has_changed_is_rebuilt(fleet, use, is_lost):
    shard = matrix()
    state = fleet.held(shard.number)._state
    if is_lost:
        state.data[:] = 0
    else:
        state.arrays[2].view(np.uint32)[0, 0] ^= 1 << 30
    with pytest.warns(UserWarning, match="local disk"):
        if use == "save":
            fleet.table.begin_save()
            fleet.finish_saves()
        elif use == "hand over":
            fleet.owner_of(shard.number).leaves_at = fleet.now
            fleet.loop.run(lambda: len(fleet.hosts) < 3)
        elif use == "serve":
            rows = Rows(np.empty(shard.shape, np.uint16), np.empty(shard.shape[0], np.float32))
            fleet.fetch(shard.number, 3, None, rows)
            assert rows.weights.tobytes() == fleet.reference.reads[3][shard.number].tobytes()
        fleet.go_on()
    fleet.finish_saves()
    check_every_checkpoint(fleet)


def test_a_state_that_changes_once_it_is_prepared_is_rebuilt_after_its_commit(fleet):
    def spoil():
        if held._prepared and not spoiled:
            spoiled.append(held._prepared[1].data.fill(0))

    held, spoiled = fleet.held(matrix().number), []
    fleet.table.take_whole_step, take = lambda *_: None, fleet.table.take_whole_step
    fleet.table.until, fleet.on_tick = 3, spoil
    fleet.loop.run(lambda: spoiled)
    fleet.table.take_whole_step = take
    with pytest.warns(UserWarning, match="local disk"):
        fleet.go_on()


@pytest.mark.parametrize("has_memory", [True, False])
def test_a_disk_that_changes_every_file_is_given_up_or_else_its_host(
    fleet, has_memory, monkeypatch
):
    def fill(state, write, real=State.fill):
        real(state, write)
        if state.shard.number == matrix().number and state._memory.is_a_file(state.data):
            state.data[0] ^= 1
        return state

    monkeypatch.setattr(State, "fill", fill)
    monkeypatch.setattr(memory.machine, "available_memory", lambda: has_memory << 40)
    with pytest.warns(UserWarning, match="local disk"):
        if has_memory:
            fleet.go_on()
        else:
            with pytest.raises(Unavailable, match="TMPDIR"):
                fleet.go_on()


def empty_the_file_of(state):
    """Its pages then fault, as those do that a disk can't read."""
    place = f"{state.data.ctypes.data:x}-"
    (line,) = (x for x in Path("/proc/self/maps").read_text().splitlines() if x.startswith(place))
    for link in Path("/proc/self/fd").iterdir():
        with suppress(OSError):
            if link.stat().st_ino == int(line.split()[4]):
                os.truncate(link, 0)


def test_a_state_whose_file_is_emptied_is_rebuilt(fleet):
    empty_the_file_of(fleet.held(matrix().number)._state)
    with pytest.warns(UserWarning, match="local disk"):
        fleet.go_on()
    fleet.finish_saves()
    check_every_checkpoint(fleet)


def test_a_state_whose_file_is_emptied_before_its_checksums_gets_no_hash(fleet, monkeypatch):
    def fill(state, write, real=State.fill):
        def write_and_lose(index, arrays):
            write(index, arrays)
            if state.shard.number == matrix().number and not lost:
                lost.append(empty_the_file_of(state))

        return real(state, write_and_lose)

    lost = []
    monkeypatch.setattr(State, "fill", fill)
    with pytest.warns(UserWarning, match="local disk"):
        fleet.go_on()
