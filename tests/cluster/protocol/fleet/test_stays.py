"""What is known of a host ends with its stay, and the job keeps each host that it needs."""

import pytest

from samebits.cluster.protocol import messages as m
from samebits.errors import Refused, SamebitsError
from samebits.fleet.shape import Shape
from tests.cluster.protocol.fleet.scenes import (
    a_fleet,
    an_owner,
    fleets,
    go_on,
    restarted,
    state_of,
    training,
)
from tests.cluster.protocol.fleet.test_changes import notices
from tests.cluster.protocol.fleet.test_generations import saves
from tests.cluster.simulation import full_fleets, schedules
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.fleet_hosts import toy_shards
from tests.cluster.simulation.scenes import TIMEOUT, errors, members, names
from tests.cluster.simulation.world import Host

VALUES = sum(shard.size for shard in toy_shards())


def full(hosts, **cluster):
    """A fleet whose shards fit on two hosts, and not on one."""
    world = a_fleet(**cluster)
    world.fleet_planner.shape = Shape(capacity=int(0.9 * VALUES))
    world.launch(hosts, joining=True)
    go_on(world, 3)
    return world


def with_leaves_of(hosts, seconds):
    for host in hosts:
        host.ranks.toy.leaf_seconds = seconds


@pytest.mark.parametrize("illness", ["crashes", "lacks a file"])
@pytest.mark.parametrize(("count", "min_hosts"), [(3, 1), (6, 1), (3, 3)])
def test_newcomers_that_turn_bad_end_no_older_host(illness, count, min_hosts):
    world = training(3, min_hosts=min_hosts)
    sound, new = list(world.hosts), [Host(world, joining=True) for _ in range(count)]
    go_on(world, 12)
    with_leaves_of(world.hosts, 20.0)
    world.run(2)
    for at, host in enumerate(new):
        host.excused = True
        world.after(3 * at, setattr, host, "illness", schedules.ILLNESSES[illness])
        world.after(3 * at, lambda host: host.ranks and host.ranks.falls_ill("step"), host)
    go_on(world, 2, seconds=200)
    assert not any(host.result for host in sound) and not restarted(world) & names(sound)


@pytest.mark.parametrize("illness", ["crashes", "is killed"])
def test_an_older_hosts_passing_fault_confirms_no_failure_of_newcomers(illness):
    world = training(2)
    sound, new = list(world.hosts), [Host(world, joining=True) for _ in range(4)]
    go_on(world, 8)
    with_leaves_of(world.hosts, 20.0)
    world.run(2)
    _, kind, error = illness = schedules.ILLNESSES[illness]
    members(world)[0].ranks.trouble(kind, str(error), error.exit_code)
    assert world.run(5, lambda: restarted(world) and all(host.ranks for host in sound))
    with_leaves_of(sound, 20.0)
    for at, host in enumerate(new):
        host.excused = True
        world.after(3 * at, setattr, host, "illness", illness)
    go_on(world, 2, seconds=200)
    assert not any(host.result for host in sound)


def test_an_error_that_follows_a_step_reaches_the_oldest_host_and_ends_the_job():
    def sabotage(ranks, step):
        if step == bad_step:
            ranks.trouble("error", "A row is bad.")
        return step == bad_step

    world = training(1)
    for _ in range(8):
        Host(world, joining=True)
        go_on(world, 3)
    bad_step, world.sabotage = world.promises.step + 4, sabotage
    world.excuses.add(SamebitsError)
    world.finish(60)
    assert errors(world.hosts) == {(SamebitsError, "A row is bad.")}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It waits for its own processes.")
def test_a_leaving_leader_that_has_lost_its_processes_holds_up_no_step():
    world = a_fleet()
    world.sweep = 2
    world.launch(4, joining=True)
    go_on(world, 3)
    with_leaves_of(world.hosts, 1.0)
    go_on(world, 1)
    table = world.leader.agent._election.leader._monitor.tracker.table
    world.run(5, lambda: table.step == max(world.promises.reached) and table.is_closing)
    schedules.kill_rank(world, leader := world.leader)
    world.run(0.1)
    leader.terminate()
    go_on(world, 3, seconds=10)


def test_joiners_that_fail_together_are_all_dismissed_at_their_first_try():
    world = training(2)
    for host in (new := [Host(world, joining=True) for _ in range(3)]):
        host.illness, host.excused = ("load", "error", Refused("Can't read a.npy.")), True
    go_on(world, 6)
    assert errors(new) == {(Refused, "Can't read a.npy.")} and not restarted(world)


@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_host_that_returns_to_a_full_fleet_gets_the_frames_again(changes_leader):
    world = full(2)
    host = an_owner(world)
    facts = lambda: [x for _, x in host.ranks.toy._first_said.values()]  # noqa: E731
    assert world.run(5, lambda: any(type(x).__name__ == "Summed" for x in facts()))
    tenures = {owned.tenure for owned in host.ranks.toy.owned.values()}
    schedules.kill_rank(world, host)
    if changes_leader:
        assert world.run(5, lambda: world.starts[host.name] > 1)
        world.leader.agent._election.leader.resign("it was told to")
    assert go_on(world, 4) < TIMEOUT
    assert tenures.isdisjoint(owned.tenure for owned in host.ranks.toy.owned.values())
    assert set(fleets(world)) == {1} and restarted(world) == {host.name}


def test_a_fleet_that_lacks_room_takes_a_host_back_from_quarantine():
    world = full(3)
    idle, lost = members(world)
    for _ in range(2):
        idle.ranks.trouble("crashed", "a rank got SIGSEGV")
        go_on(world, 6)
    assert "is left out" in notices(idle) and not idle.ranks
    lost.kill()
    assert go_on(world, 3) < TIMEOUT and fleets(world) == [1]


def test_a_fleet_that_lacks_room_takes_a_joiner_while_it_stops():
    world = full(2)
    an_owner(world).kill()
    world.run(2)
    amend(world)
    world.run(5)
    Host(world, joining=True)
    assert go_on(world, 3) < TIMEOUT


def test_a_host_whose_room_is_needed_may_be_silent_for_the_time_out():
    world = full(2)
    an_owner(world).pause(TIMEOUT - 3)
    go_on(world, 3)
    assert not world.promises.changes and not restarted(world)


@pytest.mark.parametrize("role", ["leader", "owner"])
@pytest.mark.parametrize("step", [0, 2])
def test_a_pause_that_is_far_shorter_than_a_leaf_ends_no_process(role, step):
    world = a_fleet()
    world.step_seconds = 24.0
    world.launch(3, joining=True)
    world.run(5)
    go_on(world, step, seconds=100)
    (world.leader if role == "leader" else an_owner(world)).pause(6)
    go_on(world, 2, seconds=100)
    assert not world.promises.changes and fleets(world) == [1]


def test_a_replacement_that_comes_during_the_leavers_last_step_restarts_nothing():
    world = training(2, min_hosts=2)
    with_leaves_of(world.hosts, 4.0)
    go_on(world, 4, seconds=100)
    (leaver := an_owner(world)).terminate()
    world.after(1, lambda: Host(world, joining=True))
    go_on(world, 3, seconds=100)
    assert world.run(110, lambda: leaver.result)
    assert set(fleets(world)) == {1} and not restarted(world)


def test_a_joiner_that_is_to_end_sooner_restarts_nothing():
    world = training(3)
    joiner = Host(world, joining=True, until=12)
    go_on(world, 14)
    assert joiner.result == m.Outcome(12, 12, "until") and 12 in saves(world, True)
    assert set(fleets(world)) == {1} and not restarted(world)


def test_a_host_that_misses_a_takeover_ends_at_its_until():
    world = a_fleet(min_hosts=3)
    late = Host(world, joining=True, until=10)
    world.launch(3, joining=True)
    go_on(world, 3)
    with_leaves_of(world.hosts, 10.0)
    world.run(1)
    late.pause(6, ranks_too=False)
    if world.leader is not late:
        world.leader.agent._election.leader.resign("it was told to")
    assert world.run(300, lambda: late.result or world.promises.step > 11)
    assert late.result == m.Outcome(10, 10, "until") and 10 in saves(world, True)
    assert not restarted(world)


def test_a_host_with_no_step_left_ends_though_too_few_have_come():
    world = a_fleet(8, min_hosts=3)
    world.launch(3)
    assert world.run(30, lambda: 7 in world.promises.reached)
    world.write_seconds = 2.0
    assert world.run(30, lambda: 8 in world.promises.reached)
    for host in world.hosts:
        host.kill()
    host = Host(world, joining=True)
    world.finish(3 * TIMEOUT)
    assert host.result == m.Outcome(8, 8, "finished") and state_of(world).latest.is_increment


def test_a_leaver_ends_in_its_notice_though_only_a_host_in_quarantine_could_lead():
    world = training(3, notice=20.0)
    small = Host(world, joining=True)
    world.fleet_planner.too_small.add(small.name)
    go_on(world, 4)
    leaver, other = (x for x in members(world) if x is not small)
    with_leaves_of([leaver], 3.0)
    leaver.terminate()
    world.run(0.2)
    other.destroy()
    world.leader.destroy()
    world.fleet_planner.too_small.clear()
    assert world.run(20, lambda: leaver.result)
    go_on(world, 2, seconds=4 * TIMEOUT)


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, 200, 25))
def test_no_sound_host_ends_and_steps_go_on_with_full_memory_and_bad_newcomers(first):
    for seed in range(first, first + 25):
        try:
            full_fleets.run(full_fleets.make_world(seed))
        except Exception as error:
            error.add_note(f"To see it: python -m {full_fleets.__name__} {seed}")
            raise
