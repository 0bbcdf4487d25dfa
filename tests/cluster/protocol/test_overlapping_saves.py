"""A joiner lets one full save finish, but not an endless series of them."""

import pytest

from samebits.config import Checkpoints
from tests.cluster.simulation.chains import with_sums
from tests.cluster.simulation.scenes import ENDLESS, TIMEOUT, last_hosts
from tests.cluster.simulation.world import Host, World


@pytest.mark.parametrize("write_seconds", [0.1, 5])
def test_a_joiner_gets_in_though_full_saves_overlap(write_seconds):
    world = with_sums(World(0, ENDLESS, Checkpoints(every=2)))
    world.write_seconds = write_seconds
    world.launch(1, joining=True)
    world.run(60)
    Host(world, joining=True)
    assert world.run(40 * TIMEOUT, lambda: len(last_hosts(world)) == 2), world.promises.step
