"""A host's plan has room for two states of each shard, so nothing may keep one that is outdated."""

import gc
from contextlib import ExitStack

import pytest

from samebits.fleet.host import memory
from tests.fleet.host.owners import Fleet, Recorded
from tests.fleet.host.test_owner import JOBS

pytestmark = pytest.mark.slow


def surplus(host):
    """The bytes that it has allocated, beyond one state of each of its shards."""
    owner = host.owner
    states = sum(held._state.data.nbytes for held in owner._held.values() if held._state)
    return sum(owner.memory._in_memory.copy().values()) - states


@pytest.mark.parametrize("name", ["tied", "AdamW"])
@pytest.mark.parametrize("joiners", [0, 1])
def test_an_idle_owner_has_one_state_of_each_shard_with_no_help_from_the_collector(
    name, joiners, tmp_path, monkeypatch
):
    """A full collection may be hours away, since a step leaves few objects behind."""
    monkeypatch.setattr(memory, "LEAST_FILE_BYTES", 0)  # so that every state is counted
    with ExitStack() as stack:
        fleet = stack.enter_context(Fleet(Recorded(JOBS[name](), 5), tmp_path, hosts=1))
        stack.callback(gc.enable)
        gc.disable()
        fleet.run_to(1)
        new = [fleet.hosts[fleet.join()] for _ in range(joiners)]
        fleet.stop_at(5)
        fleet.finish_saves()
        assert all(host.owner._held for host in new)
        fleet.loop.throw(TimeoutError("an outdated state is still there"), 30)
        fleet.loop.run(lambda: not any(map(surplus, fleet.hosts.values())))
