"""A store that fails every host is waited for. One that fails a single host costs only that."""

import pytest

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.commit_tracker import RUN_AHEAD
from samebits.cluster.protocol.context import LONGEST_OUTAGE
from samebits.config import Checkpoints
from samebits.errors import Unavailable
from tests.cluster.simulation import schedules
from tests.cluster.simulation.scenes import (
    ENDLESS,
    TIMEOUT,
    errors,
    goes_on_undisturbed,
    last_hosts,
    names,
    pick,
    roles,
)
from tests.cluster.simulation.world import World

stores = pytest.mark.parametrize("remote", [True, False], ids=["bucket", "directory"])


def in_a_store(remote, hosts=4, seed=0, **options):
    world = World(seed, ENDLESS, **options)
    world.launch(hosts, remote=remote, joining=True)
    world.run(10 + 5 * world.rng.random())
    assert len(world.promises.generations) == 1 and world.promises.step > 5
    return world


@pytest.mark.slow
@pytest.mark.parametrize("saving", [Checkpoints(), Checkpoints(every=5), Checkpoints(every=10**6)])
@pytest.mark.parametrize(("remote", "kind"), [(True, "down"), (True, "full"), (False, "down")])
@pytest.mark.parametrize("hosts", [1, 4])
def test_ten_minutes_without_the_store_lose_no_work_and_end_no_host(hosts, remote, kind, saving):
    world = in_a_store(remote, hosts, checkpoint=saving)
    world.fail_store(kind, 620)
    world.run(620)
    assert goes_on_undisturbed(world, 4 * TIMEOUT) and len(world.promises.generations) == 1
    assert not world.promises.redone and all(host.alive for host in world.hosts)
    for host in world.hosts:
        notices = [each.text for each in host.shown if isinstance(each, m.Notice)]
        assert sum("No host can use the store" in text for text in notices) == 1


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("hosts", [1, 4])
def test_a_mount_that_hangs_for_longer_than_the_watchdog_loses_no_work(hosts, seed):
    world = in_a_store(False, hosts, seed, checkpoint=Checkpoints(every=1))
    back_at = world.now + 800

    def hanging(call):
        return lambda *arguments: world.at(max(world.now, back_at), call, *arguments)

    for host in world.hosts:
        host._perform, host.ranks.write = hanging(host._perform), hanging(host.ranks.write)
    world.run(800)
    assert goes_on_undisturbed(world, 4 * TIMEOUT) and len(world.promises.generations) == 1
    assert not world.promises.redone and all(host.alive for host in world.hosts)


@pytest.mark.slow
@stores
def test_the_job_ends_if_the_store_never_comes_back(remote):
    world = in_a_store(remote)
    world.fail_store("down", 10**6)
    world.finish(LONGEST_OUTAGE + 4 * TIMEOUT)
    assert world.now > LONGEST_OUTAGE and {kind for kind, _ in errors(world.hosts)} == {Unavailable}


@stores
@roles
def test_a_host_that_alone_loses_the_store_holds_up_nobody(role, remote):
    world = in_a_store(remote, checkpoint=Checkpoints(every=5))
    bad = pick(world, role)
    world.fail_store("down", 10**6, bad)
    world.run(5 * TIMEOUT)
    step = world.promises.step
    world.run(TIMEOUT)
    assert world.promises.step > step and last_hosts(world) == names(world.hosts) - {bad.name}
    assert role != "leader" or not bad.alive


@pytest.mark.slow
@stores
@roles
def test_a_host_that_is_lost_during_an_outage_ends_no_other(role, remote):
    world = in_a_store(remote)
    lost = pick(world, role)
    world.fail_store("down", 600)
    world.run(100)
    lost.destroy()
    world.run(500 + 4 * TIMEOUT)
    assert last_hosts(world) == names(world.hosts) - {lost.name}
    world.run(RUN_AHEAD * world.step_seconds)  # The loss takes the steps that were never saved.
    assert goes_on_undisturbed(world, 2 * TIMEOUT)


@pytest.mark.slow
@stores
@roles
def test_a_host_that_is_told_to_leave_doesnt_wait_for_the_store(role, remote):
    world = in_a_store(remote)
    leaver = pick(world, role)
    world.fail_store("down", 600)
    world.run(100)
    leaver.terminate()
    assert world.run(5 * TIMEOUT, lambda: not leaver.alive)
    world.run(500 + 4 * TIMEOUT)
    assert last_hosts(world) == names(world.hosts) - {leaver.name}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(40))
def test_outages_among_other_faults_break_no_promise(seed):
    world = in_a_store(True, seed=seed, checkpoint=Checkpoints(every=4))
    for _ in range(3):
        world.fail_store(world.rng.choice(["down", "full"]), world.rng.uniform(1, 8 * TIMEOUT))
        world.run(world.rng.uniform(0, 4 * TIMEOUT))
        schedules.kill_rank(world, world.rng.choice(world.hosts))
        world.run(world.rng.uniform(0, 6 * TIMEOUT))
    world.run(14 * TIMEOUT)
    step = world.promises.step
    world.run(TIMEOUT)
    assert world.promises.step > step and all(host.alive for host in world.hosts)
