"""A job with more hosts than it may have uploads open has them take turns."""

import pytest

from samebits.config import Checkpoints
from tests.cluster.simulation import schedules
from tests.cluster.simulation.scenes import ENDLESS, TIMEOUT
from tests.cluster.simulation.world import World

MOST = 3


@pytest.fixture(autouse=True)
def few_uploads(monkeypatch):
    for module in "store.checkpoints.snapshot", "cluster.protocol.commit_tracker":
        monkeypatch.setattr(f"samebits.{module}.SHARDS_A_JOB", MOST)


def uploading(world):
    return sum(bool(x and x.writing and not x.queued) for x in (host.ranks for host in world.hosts))


@pytest.mark.parametrize("every", [None, 1, 5])
def test_no_more_are_open_at_once_and_saves_go_on_through_a_fault(every):
    world = World(0, ENDLESS, Checkpoints(every=every))
    world.launch(8)
    world.write_seconds, counts = 2.0, set()
    for _ in range(2):
        saves = len(world.promises.saved)
        world.run(4 * TIMEOUT, lambda: counts.add(uploading(world)))
        assert len(world.promises.saved) > saves
        schedules.kill_rank(world, world.leader)
    assert max(counts) == MOST
