"""How long a job that has enough hosts waits for more, on a simulated clock."""

import pytest

from samebits.config import Cluster
from tests.cluster.simulation.scenes import (
    ENDLESS,
    TIMEOUT,
    goes_on_undisturbed,
    last_hosts,
    members,
    recovery_time,
)
from tests.cluster.simulation.world import Host, World


def started(arrivals, min_hosts):
    world = World(steps=ENDLESS, cluster=Cluster(min_hosts=min_hosts))
    for at in arrivals:
        world.at(at, lambda: Host(world, joining=True))
    assert world.run(10 * TIMEOUT, lambda: world.promises.generations)
    return world


@pytest.mark.parametrize(
    "arrivals",
    [[0, 0.1, 0.2, 0.9], [*(0.1 * n for n in range(15)), 3.5], [*range(63), 66]],
    ids=["together", "a straggler", "over a minute"],
)
@pytest.mark.parametrize("spare", [1, 3])
def test_hosts_that_are_still_arriving_are_in_the_first_generation(arrivals, spare):
    world = started(arrivals, len(arrivals) - spare)
    assert len(last_hosts(world)) == len(arrivals)
    assert goes_on_undisturbed(world, 5)


@pytest.mark.parametrize(
    ("arrivals", "delay"), [([0], 1), ([0] * 16, 1), ([0, 1], 2), (range(0, 40, 4), TIMEOUT / 3)]
)
def test_the_wait_is_short_when_no_other_host_comes(arrivals, delay):
    assert started(arrivals, len(arrivals)).now < arrivals[-1] + delay + 0.5


def test_a_trickle_of_hosts_holds_up_the_start_for_one_time_out():
    assert started([0.5 * n for n in range(100)], 3).now < 1 + TIMEOUT + 0.5


def test_a_recovery_with_enough_hosts_waits_for_no_more():
    world = started([0] * 4, 2)
    assert goes_on_undisturbed(world, 5)
    Host(world, joining=True)
    world.run(0.1)
    members(world)[0].kill()
    assert recovery_time(world) < 0.7
