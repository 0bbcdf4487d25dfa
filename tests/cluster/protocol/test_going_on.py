"""A job goes on while its sound hosts can hold it, and work that moves is never called hung."""

import pytest
from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.actions import MoreMemory, Terminate
from samebits.cluster.protocol.plans import Peer
from samebits.config import Checkpoints, Cluster
from samebits.errors import NoMemory, SamebitsError, Unavailable
from tests.cluster.simulation import schedules
from tests.cluster.simulation.ranks import Ranks
from tests.cluster.simulation.scenes import (
    ENDLESS,
    TIMEOUT,
    errors,
    goes_on_undisturbed,
    last_hosts,
    members,
    names,
    pick,
    recovery_time,
    roles,
    sabotage_at,
    training,
)
from tests.cluster.simulation.schedules import ILLNESSES
from tests.cluster.simulation.world import Host, World, place

WATCHDOG = 20
WATCHFUL = Cluster(watchdog=WATCHDOG)
HANGS = ILLNESSES["hangs in a step"]


def start(world, fed=False, **facts):
    name = f"h{len(world.hosts):03d}"
    me = Peer(name, f"at-{name}", (1,), hostname=f"at-{name}")
    return Host(world, joining=True, fed=fed, me=replace(me, **facts))


def gets_on(world, seconds):
    step = world.promises.step
    return world.run(seconds, lambda: world.promises.step > step + 20)


def every_second(world, action):
    action()
    world.after(1, every_second, world, action)


@pytest.mark.parametrize("joiners", [2, 3, 5])
def test_hanging_joiners_cant_end_a_working_job(joiners):
    world = training(3, cluster=WATCHFUL)
    sound = names(world.hosts)
    for _ in range(joiners):
        Host(world).illness = HANGS
    assert gets_on(world, 8 * WATCHDOG) and last_hosts(world) == sound


@pytest.mark.parametrize("bad", [(0, 5), (1, 4), (0, 3), (2, 3)])
def test_two_hung_hosts_that_no_stack_shows_are_left_out(bad):
    world = training(6, cluster=WATCHFUL)
    for index in bad:
        world.hosts[index].illness = HANGS
    assert gets_on(world, 12 * WATCHDOG)


def test_all_the_hosts_that_the_stacks_show_are_left_out_and_no_other():
    world = training(8, cluster=WATCHFUL)
    bad = world.hosts[::3]

    def show_stacks():
        for host in bad:
            host.illness = HANGS
            if host.ranks:
                host.deliver(m.Stacks(host.ranks.plan.generation, {0: "in __getitem__"}))

    every_second(world, show_stacks)
    assert gets_on(world, 3 * WATCHDOG) and last_hosts(world) == names(world.hosts) - names(bad)


@pytest.mark.parametrize("which", range(3))
def test_a_hung_host_stays_a_suspect_when_it_is_started_again(which):
    world = training(4, cluster=WATCHFUL)
    bad = members(world)[which]
    bad.illness = HANGS
    assert world.run(2 * WATCHDOG, lambda: len(world.promises.generations) == 2)
    bad.kill()
    world.run(0.1)
    Host(world, address=bad.address).illness = HANGS
    world.sabotage = lambda ranks, step: ranks.plan.generation == 3  # It redoes unsaved steps.
    world.run(1)
    schedules.kill_rank(world, world.leader)
    assert gets_on(world, 8 * WATCHDOG)


def test_ranks_that_move_outlast_the_watchdog():
    world = training(3, cluster=WATCHFUL)
    world.step_seconds = 10 * WATCHDOG
    every_second(world, lambda: world.hosts[1].deliver(m.Activity(1, moves=int(world.now))))
    world.run(30 * WATCHDOG)
    assert len(world.promises.generations) == 1


@pytest.mark.parametrize("watchdogs", [2, 4])
def test_a_slow_last_save_is_waited_for_and_at_last_blamed_on_the_store(watchdogs):
    world = training(1, steps=30, checkpoint=Checkpoints(every=100), cluster=WATCHFUL)
    world.excuses.add(Unavailable)
    world.rng.uniform = lambda least, most: most
    world.write_seconds = watchdogs * WATCHDOG
    world.finish(20 * WATCHDOG)
    result = world.hosts[0].result
    assert result.saved == 30 if watchdogs == 2 else result.exit_code == Unavailable.exit_code


def test_an_outage_of_many_watchdogs_in_a_save_loses_no_step():
    world = training(2, cluster=WATCHFUL)
    assert world.run(5, lambda: all(host.ranks.writing for host in world.hosts))
    world.fail_store("down", 6 * WATCHDOG)
    world.run(8 * WATCHDOG)
    assert len(world.promises.generations) == 1


def test_ranks_that_are_killed_before_every_save_save_earlier():
    world = World(steps=100, checkpoint=Checkpoints(every=1000))

    def leak(ranks, step):
        if is_out := step > ranks.plan.step + 30 + ranks.plan.generation % 7:
            ranks.trouble("killed", "a rank got SIGKILL", Unavailable.exit_code)
        return is_out

    world.sabotage = leak
    world.launch(1)
    world.finish(200)
    assert world.hosts[0].result.reason == "finished"


def test_early_saves_push_out_no_other_checkpoint():
    world = training(4, checkpoint=Checkpoints(every=40, keep=2))
    world.excuses.add(SamebitsError)
    sabotage_at(world, 110, "killed")
    world.finish(600)
    assert [each.step for each in world.promises.kept][:2] == [40, 80]


def test_bad_work_on_neighbouring_hosts_ends_all_of_them():
    world = training(8, cluster=Cluster(min_hosts=8))
    world.excuses.add(SamebitsError)
    quickest = world.hosts[3]

    def bad_rows(ranks, step):
        if is_bad := step == 30 and ranks.index < 4:
            ranks.later(0 if ranks.host is quickest else 0.3, ranks.trouble, "error", "bad rows")
        return is_bad

    world.sabotage = bad_rows
    world.finish()
    assert errors(world.hosts) == {(SamebitsError, "bad rows")}


def test_the_only_host_with_a_feed_trains_even_in_quarantine():
    world = training(3)
    feeder = start(world, has_feed=True)
    world.run(10)
    feeder.illness = ILLNESSES["raises"]
    assert world.run(10, lambda: world.promises.generations[-1].quarantined)
    assert feeder.name in last_hosts(world)


def needs_100(hosts, resizing):
    if min(host.memory for host in hosts) < 100 or len({x.computer for x in hosts}) < len(hosts):
        raise NoMemory("The job doesn't fit in memory.")
    return place(hosts, resizing)


@pytest.mark.parametrize(("memory", "computer"), [(99, "c"), (200, "a")])
def test_a_joiner_with_which_the_job_doesnt_fit_never_stops_it(memory, computer):
    world = World(steps=ENDLESS, place=needs_100)
    fitting = [start(world, memory=101, computer=each) for each in "ab"]
    world.run(10)
    start(world, memory=memory, computer=computer)
    assert goes_on_undisturbed(world, 2 * TIMEOUT)
    schedules.kill_rank(world, world.leader)
    assert recovery_time(world) < 3 and last_hosts(world) == names(fitting)


def test_a_host_trains_once_its_memory_is_free():
    world = World(steps=ENDLESS, place=needs_100)
    first = start(world, memory=100)
    world.run(5)
    first.kill()
    host = start(world, memory=10)
    assert not gets_on(world, 3 * TIMEOUT)
    host.deliver(MoreMemory(100))
    assert gets_on(world, 3 * TIMEOUT)


@roles
def test_a_leaver_waits_out_only_its_notice_in_an_outage(role):
    world = training(3)
    world.fail_store("down", 600)
    world.run(20)
    (leaver := pick(world, role)).terminate()
    world.run(15)
    assert leaver.result.reason == "stopped"


def test_ctrl_c_in_a_short_outage_still_saves():
    world = training(1, checkpoint=Checkpoints(every=1000))
    world.fail_store("down", 14)
    (host,) = world.hosts
    host.told_to_leave = True
    host.deliver(Terminate(interrupted=True))
    world.finish()
    assert host.result.saved == world.promises.step


def test_sigterm_in_a_step_that_hangs_saves_the_steps_before():
    world = training(2, checkpoint=Checkpoints(every=1000), cluster=WATCHFUL)
    world.hosts[0].illness = HANGS
    world.run(2)
    for host in world.hosts:
        host.terminate()
    world.finish()
    assert world.hosts[0].result.saved == world.promises.step


@pytest.mark.parametrize("notice", [None, 22.0])
@pytest.mark.parametrize("was_quick", [False, True])
def test_sigterm_lets_a_first_step_finish_that_is_only_slow(was_quick, notice):
    class Slow(Ranks):
        def compute(self):
            world.after(30, self._run, self.apply, (world.now,))

    world = World(steps=ENDLESS, cluster=Cluster(notice=notice))
    if was_quick:
        (host,) = world.launch(1)
        world.run(5)
        host.terminate()
        assert world.run(20, lambda: not host.alive)
    world.ranks_class = Slow
    for seconds in 10, 10, 100, 10:
        step, (host,) = world.promises.step, world.launch(1)
        world.run(seconds)
        host.terminate()
        assert world.run(100, lambda host=host: not host.alive)
        assert host.result.saved > step


UNSTATED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="It may only be slow.")


@pytest.mark.parametrize("notice", [10.0, pytest.param(None, marks=UNSTATED)])
@pytest.mark.parametrize("is_new", [False, True])
def test_sigterm_in_a_first_step_that_hangs_waits_for_no_watchdog(is_new, notice):
    class Hanging(Ranks):
        def compute(self):
            pass

    world = World(steps=ENDLESS, cluster=Cluster(notice=notice))
    if not is_new:
        (host,) = world.launch(1)
        world.run(5)
        host.terminate()
        assert world.run(20, lambda: not host.alive)
    world.ranks_class = Hanging
    (host,) = world.launch(1)
    world.run(10)
    host.terminate()
    assert world.run(15, lambda: host.result)


@pytest.mark.slow
def test_a_stop_of_a_fed_job_commits_no_step_that_it_doesnt_save():
    for moment in range(80):
        world = World(seed=moment, steps=ENDLESS, checkpoint=Checkpoints(every=1))
        world.latency = 0.1
        hosts = [start(world, has_feed=True) for _ in range(3)]
        world.run(20, lambda world=world: world.promises.step >= 3)
        world.run(moment % 40 / 100)
        for host in hosts:
            host.terminate()
        world.finish()
        assert hosts[0].result.saved == world.promises.step, moment


def test_a_backup_calls_none_of_the_originals_hosts():
    world = training(2)
    for host in world.hosts:
        host.destroy()
    world.run(1)
    world.store.delete("cluster/leases")
    copy = Host(world)
    assert recovery_time(world) < 3 and not copy.links
