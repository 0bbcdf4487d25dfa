"""No host gets more shards than its shape can hold."""

from samebits.cluster.protocol.fleet.monitor import NO_ROOM
from samebits.fleet.shape import Shape
from samebits.store.log.lease import read_lease
from tests.cluster.protocol.fleet.scenes import a_fleet, fleets, go_on, restarted
from tests.cluster.protocol.fleet.test_changes import notices
from tests.cluster.simulation.fleet_hosts import toy_shards
from tests.cluster.simulation.scenes import TIMEOUT
from tests.cluster.simulation.world import Host

WATCHDOG = 100
CAPACITY = int(0.45 * sum(shard.size for shard in toy_shards()))


def after_losing(count, **cluster):
    """The owner of the largest shard stays, and has room for little more."""
    world = a_fleet(watchdog=WATCHDOG, **cluster)
    world.fleet_planner.shape = Shape(capacity=CAPACITY)
    world.launch(4, joining=True)
    go_on(world, 3)
    for host in [x for x in world.hosts if 0 not in x.ranks.toy.owned][:count]:
        host.kill()
    return world


def is_overfull(world):
    toys = (host.ranks.toy for host in world.hosts if host.ranks and host.ranks.alive)
    return any(sum(toy_shards()[x].size for x in toy.owned) > CAPACITY for toy in toys)


def test_a_host_with_more_cores_gets_no_more_first_shards_than_it_can_hold():
    world = a_fleet()
    threads = 8, 1, 1, 1
    world.fleet_planner.shapes = lambda _: [Shape(threads=n, capacity=CAPACITY) for n in threads]
    world.launch(4)
    assert not world.run(5, lambda: is_overfull(world))
    go_on(world, 3)


def test_survivors_with_room_go_on():
    world = after_losing(1)
    assert go_on(world, 4) < TIMEOUT and not is_overfull(world)


def test_survivors_without_room_wait_for_a_joiner_and_keep_their_processes():
    world = after_losing(2)
    assert not world.run(WATCHDOG / 2, lambda: is_overfull(world))
    assert NO_ROOM in notices(world.leader)
    Host(world, joining=True)
    go_on(world, 4)
    assert (fleets(world), restarted(world), is_overfull(world)) == ([1], set(), False)


def test_a_takeover_gives_its_survivors_no_more_than_they_can_hold():
    world = after_losing(2, min_hosts=3)
    assert not world.run(WATCHDOG / 2, lambda: is_overfull(world))
    Host(world, joining=True)
    last = max(world.promises.reached) + 4
    assert world.run(WATCHDOG / 2, lambda: is_overfull(world) or last in world.promises.reached)
    assert (set(fleets(world)), is_overfull(world)) == ({1}, False)


def test_a_joiner_takes_nothing_until_all_shards_fit():
    world = after_losing(3)
    Host(world, joining=True)
    assert not world.run(WATCHDOG / 4, lambda: is_overfull(world))
    Host(world, joining=True)
    go_on(world, 4)
    assert not is_overfull(world)


def test_with_no_joiner_the_survivors_get_new_shapes():
    world = after_losing(2)
    world.fleet_planner.shape = Shape()
    assert go_on(world, 4, seconds=2 * WATCHDOG) > WATCHDOG
    assert fleets(world) == [1, 2] and world.promises.generations[-1].cause == NO_ROOM


def test_a_leader_that_waits_for_room_says_so():
    world = after_losing(2)
    world.run(WATCHDOG / 2)
    lease = read_lease(world.store)
    assert lease.activity == "waiting" and NO_ROOM in lease.detail
    Host(world, joining=True)
    go_on(world, 4)
    assert world.run(TIMEOUT, lambda: read_lease(world.store).activity == "training")
