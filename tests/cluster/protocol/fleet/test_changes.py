"""A fleet's joins, notices, losses and troubles end no other host's processes."""

import pytest
from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.errors import Refused, SamebitsError, Unavailable
from samebits.trust.authors import authors_of
from tests.cluster.protocol.fleet.scenes import (
    a_fleet,
    an_owner,
    fleets,
    go_on,
    restarted,
    state_of,
    training,
)
from tests.cluster.simulation import schedules
from tests.cluster.simulation.fleet_hosts import OwningHost
from tests.cluster.simulation.scenes import TIMEOUT, errors, members, names, pick, roles
from tests.cluster.simulation.world import Host


def notices(host):
    return " ".join(each.text for each in host.shown if isinstance(each, m.Notice))


def test_a_joiner_gets_leaves_and_shards_while_the_others_go_on():
    world = training(3)
    joiner = Host(world, joining=True)
    go_on(world, 6)
    assert (fleets(world), restarted(world)) == ([1], set())
    assert joiner.ranks.toy.owned and joiner.ranks.passes
    assert f"host {joiner.name} joined" in notices(world.leader)
    assert joiner.ranks.plan.hosts == (joiner.ranks.plan.hosts[0],), "it has a plan of its own"


def test_a_joiner_with_too_little_memory_is_left_out():
    world = training(3)
    joiner = Host(world, joining=True)
    world.fleet_planner.too_small.add(joiner.name)
    go_on(world, 6)
    assert not joiner.ranks and "doesn't fit with its memory" in notices(joiner)
    assert not world.promises.changes


def test_a_joiner_that_is_to_end_sooner_gets_a_generation_that_ends_there():
    world = training(3)
    joiner = Host(world, joining=True, until=12)
    go_on(world, 12)
    assert joiner.result == m.Outcome(12, 12, "until")
    assert [each.step for each in state_of(world).full_checkpoints].count(12) == 1


@roles
@pytest.mark.parametrize("fault", [Host.kill, Host.destroy, Host.terminate])
def test_a_host_that_goes_ends_no_process_of_another(role, fault):
    world = training()
    fault(host := pick(world, role))
    assert go_on(world, 4) < TIMEOUT
    assert set(fleets(world)) == {1} and not restarted(world)
    assert len(world.promises.generations) == (2 if role == "leader" else 1)
    assert host.name not in world.promises.at_work


@roles
def test_a_leaver_hands_over_every_shard(role):
    world = training(notice=30.0)
    host, before = pick(world, role), len(world.acquisitions)
    shards = set(host.ranks.toy.owned)
    host.terminate()
    assert world.run(24, lambda: host.result) and host.result.reason == "stopped"
    moves = [(shard, donor) for _, shard, _, donor in world.acquisitions[before:]]
    assert shards and {shard for shard, donor in moves if donor == host.name} == shards
    assert all(donor for _, donor in moves), "later moves even out the loads, and rebuild nothing"
    evened = [shard for shard, donor in moves if donor != host.name]
    assert len(evened) == len(set(evened)), "and move no shard twice"


def test_a_lost_host_is_an_author_of_both_open_steps_and_the_step_ahead():
    """Trap 5: a wrong joiner must void its steps, and so must a host that has just gone."""
    world = training(3)
    joiner, joined = Host(world, joining=True), world.promises.step
    go_on(world, 4)
    world.run(0.1)  # for the leader to hear of that commit
    joiner.kill()
    lost = max(world.promises.reached)
    go_on(world, 5)
    state = state_of(world)
    steps = [step for step in range(1, state.step + 1) if joiner.address in authors_of(state, step)]
    assert joined < steps[0] <= joined + 2 and steps[-1] == lost + 3


def test_more_than_half_are_lost_and_the_rest_keep_their_processes():
    world = training(5)
    for host in members(world)[:3]:
        host.destroy()
    go_on(world, 3, seconds=4 * TIMEOUT)
    assert set(fleets(world)) == {1} and not restarted(world)


def test_a_leader_that_is_cut_off_from_most_gives_way_to_them():
    world = training(5)
    leader = world.leader
    world.cut([leader], members(world), 10 * TIMEOUT)
    go_on(world, 3, seconds=3 * TIMEOUT)
    assert len(world.promises.at_work - {leader.name}) == 4 and not restarted(world)


@roles
def test_a_host_that_wakes_from_a_long_pause_begins_afresh(role):
    world = training()
    (host := pick(world, role)).pause(TIMEOUT)
    go_on(world, 2, seconds=TIMEOUT - 1)
    world.run(TIMEOUT)
    assert restarted(world) == {host.name} and host.name in world.promises.at_work
    assert set(fleets(world)) == {1}


def test_one_cut_link_leaves_one_of_its_ends_out():
    """Trap 9. Both ends hear the leader."""
    world = training()
    ends = members(world)[:2]
    for host in world.hosts:  # Backups of shorter leaves would get round the cut.
        host.ranks.toy.leaf_seconds = 10.0
    world.cut(ends[:1], ends[1:], 1000, both_ways=False)
    go_on(world, 3, seconds=100)
    (out,) = state_of(world).current.quarantined
    assert out.name in names(ends) and "cut off from other hosts" in out.reason
    assert (fleets(world), restarted(world)) == ([1], set())


def test_no_host_is_left_out_that_min_hosts_needs():
    world = training(3, min_hosts=3)
    ends = members(world)
    world.cut(ends[:1], ends[1:], 2 * TIMEOUT)
    go_on(world, 3, seconds=3 * TIMEOUT)
    assert not world.promises.changes and not restarted(world)


def test_a_leader_whose_shards_stand_still_steps_down():
    world = training(watchdog=20.0)
    leader = world.leader
    leader.ranks.toy.is_stuck = True
    go_on(world, 3, seconds=60)
    assert world.leader is not leader and leader.name not in world.promises.at_work
    assert set(fleets(world)) == {1} and not restarted(world)


@pytest.mark.parametrize("place", ["start", "room", "leaf"])
def test_a_host_whose_ranks_hang_is_left_out_though_it_holds_up_no_step(place):
    world = training(watchdog=10.0)
    if place == "start":
        (host := Host(world, joining=True)).illness = "load", "hang", None
    else:
        toy = (host := an_owner(world)).ranks.toy
        report, toy.leaf_seconds = toy.report, 1e9
        toy.report = lambda: replace(report(), room=int(place == "leaf" and not toy.leaves))
    assert world.run(40, lambda: "left out" in notices(host))
    assert "computed no leaf" in notices(host)
    assert (fleets(world), restarted(world)) == ([1], set())


def test_a_load_of_many_watchdogs_makes_no_host_a_laggard():
    world = a_fleet(watchdog=10.0)
    world.acquire_seconds = 40.0
    hosts = world.launch(4, joining=True)
    go_on(world, 3, seconds=100)
    assert not any("left out" in notices(host) for host in hosts)


def test_a_leader_with_too_little_memory_lets_another_lead():
    world = a_fleet()
    hosts = world.launch(4, joining=True)
    assert world.run(5, lambda: any(host.agent.is_leader for host in hosts))
    small = next(host for host in hosts if host.agent.is_leader)
    world.fleet_planner.too_small.add(small.name)
    go_on(world, 10)
    assert fleets(world) == [1, 1] and world.leader is not small


@roles
def test_a_killed_process_restarts_only_its_own_host(role):
    world = training()
    schedules.kill_rank(world, host := pick(world, role))
    go_on(world, 4)
    assert (fleets(world), restarted(world)) == ([1], {host.name})


@roles
def test_a_host_that_keeps_failing_is_left_out(role):
    world = training()
    (host := pick(world, role)).illness = schedules.ILLNESSES["raises"]
    go_on(world, 12)
    assert [out.name for out in state_of(world).current.quarantined] == [host.name]
    assert set(fleets(world)) == {1} and restarted(world) == {host.name}
    assert len(fleets(world)) <= 2 and notices(host).count(f"Host {host.name} is left out") <= 3


def test_a_joiner_that_cannot_start_is_dismissed_alone():
    world = training(3)
    joiner = Host(world, joining=True)
    joiner.illness, joiner.excused = ("load", "error", Refused("Can't read a.npy.")), True
    go_on(world, 6)
    assert errors([joiner]) == {(Refused, "Can't read a.npy.")}
    assert (fleets(world), restarted(world)) == ([1], set())


@pytest.mark.parametrize("hosts", [1, 2, 6])
def test_an_error_that_follows_a_step_ends_the_job(hosts):
    def sabotage(ranks, step):
        if step == 6:
            ranks.trouble("error", "A row is bad.")
        return step == 6

    world = a_fleet()
    world.sabotage = sabotage
    world.excuses.add(SamebitsError)
    world.launch(hosts)
    world.finish()
    assert errors(world.hosts) == {(SamebitsError, "A row is bad.")}
    assert world.promises.step in (4, 5) and state_of(world).ended.outcome == "failed"


def test_too_few_hosts_commit_nothing_and_keep_their_processes():
    world = training(3, min_hosts=3)
    an_owner(world).kill()
    world.run(1)
    step = world.promises.step
    world.run(3 * TIMEOUT)
    assert world.promises.step == step
    Host(world, joining=True)
    go_on(world, 3, seconds=3 * TIMEOUT)
    assert set(fleets(world)) == {1} and not restarted(world)


def test_an_outage_of_the_store_drops_no_host():
    world = training(watchdog=20.0)
    world.fail_store("down", 60)
    world.excuses.discard(Unavailable)
    go_on(world, 3, seconds=70)
    assert not world.promises.changes and not restarted(world)


def test_a_host_that_loses_the_store_is_left_out_alone():
    world = training()
    world.fail_store("down", 1000, host := an_owner(world))
    go_on(world, 3, seconds=3 * TIMEOUT)
    assert host.name not in world.promises.at_work
    assert (fleets(world), restarted(world)) == ([1], set())


@pytest.mark.slow
@pytest.mark.parametrize("role", ["leader", "owner"])
def test_a_flapping_host_is_left_out_and_the_fleet_keeps_most_of_its_speed(role):
    world = training(4, timeout=8)
    rate, first, began = 6 / go_on(world, 6), world.promises.step, world.now
    bad = world.leader if role == "leader" else an_owner(world)
    schedules.flap(world, bad, 6, 1)
    world.run(80)
    assert "kept falling silent" in notices(bad) and restarted(world) <= {bad.name}
    assert world.promises.step - first > 0.4 * rate * (world.now - began)


@roles
@pytest.mark.parametrize("is_killed", [False, True])
def test_a_leaver_with_no_stated_time_hands_over_and_then_works_for_two_steps(role, is_killed):
    world = training(2)
    for each in world.hosts:
        each.ranks.toy.leaf_seconds = 8.0
    go_on(world, 10, seconds=300)
    host, began = pick(world, role), world.now
    ranks, passes = host.ranks, len(host.ranks.passes)
    host.terminate()
    assert world.run(3, lambda: not ranks.toy.owned)
    if is_killed:
        assert world.run(15, lambda: len(ranks.passes) > passes)
        acquired = len(world.acquisitions)
        host.destroy()
        go_on(world, 2, seconds=60)
        assert all(donor for *_, donor in world.acquisitions[acquired:]), "nothing is rebuilt"
    else:
        assert world.run(32, lambda: host.result) and host.result.reason == "stopped"
        assert len(ranks.passes) > passes and world.now - began > 16
    assert set(fleets(world)) == {1} and not restarted(world)


def test_leavers_that_fall_silent_are_not_taken_for_a_larger_side():
    world = training(5, notice=60.0)
    for host in world.hosts:
        host.ranks.toy.leaf_seconds = 10.0
    world.run(1)
    for host in (leavers := members(world)[:3]):
        host.terminate()
    world.run(3)
    assert not any(host.result for host in leavers)
    for host in leavers:
        host.destroy()
    go_on(world, 2, seconds=100)
    assert fleets(world) == [1]


def test_hosts_that_stay_keep_their_processes_though_leavers_make_them_too_few():
    world = training(3, min_hosts=3)
    (leaver := an_owner(world)).terminate()
    assert world.run(TIMEOUT, lambda: leaver.result)
    Host(world, joining=True)
    go_on(world, 3, seconds=3 * TIMEOUT)
    assert set(fleets(world)) == {1} and not restarted(world)


@roles
def test_a_hung_host_that_the_job_cannot_spare_starts_again_alone(role):
    world = training(3, min_hosts=3, watchdog=10.0)
    schedules.hang_rank(world, host := pick(world, role))
    go_on(world, 3, seconds=60)
    assert set(fleets(world)) == {1} and restarted(world) == {host.name}


def test_a_host_hears_of_each_term_of_quarantine_once():
    world = training(3)
    joiner = Host(world, joining=True)
    world.fleet_planner.too_small.add(joiner.name)
    for _ in range(2):
        go_on(world, 6)
        (leader := world.leader).kill()
        Host(world, joining=True)
    go_on(world, 6)
    assert leader is not joiner and notices(joiner).count("is left out") == 1


@pytest.mark.parametrize("is_slow_for_all", [False, True])
def test_a_leader_with_slow_commits_steps_down_unless_all_hosts_are_as_slow(is_slow_for_all):
    world = training(timeout=8.0)
    leader = world.leader
    for host in world.hosts if is_slow_for_all else [leader]:
        slow_down_the_store(world, host, 1.0)
    world.run(40)
    assert (world.leader is leader) == is_slow_for_all and restarted(world) <= {leader.name}
    assert fleets(world) == [1] * (2 - is_slow_for_all)
    assert is_slow_for_all or go_on(world, 10) < 10


def slow_down_the_store(world, host, seconds):
    perform = host._perform
    host._perform = lambda request: world.after(seconds, perform, request)


@pytest.mark.parametrize("handover", [0.4, 16.0, 40.0])
def test_leavers_hand_over_every_shard_though_the_leader_is_among_them(handover, monkeypatch):
    def settle(host, shard, owned, step, real=OwningHost._settle):
        assert owned.step is not None, "a shard is rebuilt from the store"
        real(host, shard, owned, step)

    world = training(8, min_hosts=4)
    leavers = [world.leader, *[x for x in members(world) if x.ranks.toy.owned][:2]]
    monkeypatch.setattr(OwningHost, "_settle", settle)
    world.acquire_seconds = 4 * handover
    for at, host in enumerate(world.hosts):
        slow_down_the_store(world, host, 0.0 if host in leavers else 0.3 * at)
    for host in leavers:
        host.terminate()
    assert world.run(100, lambda: all(host.result for host in leavers))
    go_on(world, 2, seconds=100)
    assert fleets(world) == [1, 1] and not restarted(world)


@pytest.mark.parametrize("fault", [Host.terminate, Host.kill, Host.destroy])
def test_a_host_that_is_slow_to_read_the_lease_misses_no_takeover(fault):
    world = training()
    slow_down_the_store(world, an_owner(world), 4.0)
    fault(world.leader)
    go_on(world, 6)
    assert fleets(world) == [1, 1] and not restarted(world)


def test_a_leader_with_a_notice_first_commits_the_step_that_is_closing():
    world = training()
    leader, toy = world.leader, an_owner(world).ranks.toy
    toy.is_stuck = True
    world.run(2)
    world.after(5, setattr, toy, "is_stuck", False)
    step = max(world.promises.reached)
    leader.terminate()
    assert world.run(30, lambda: leader.result)
    assert world.promises.generations[-1].checkpoint.step > step


def test_a_new_leader_keeps_the_leavers_that_call_before_those_that_stay():
    world = training(8, min_hosts=4)
    lost, others, before = world.leader, members(world), len(world.acquisitions)
    world.acquire_seconds, rebuilt = 16.0, set(lost.ranks.toy.owned)
    for host in others[:3]:
        host.terminate()
    lost.kill()
    for host in others[4:]:
        host.pause(1.5)
    go_on(world, 3, seconds=100)
    assert {shard for _, shard, _, donor in world.acquisitions[before:] if not donor} == rebuilt
    assert set(fleets(world)) == {1} and not restarted(world)


def test_a_host_that_misses_a_takeover_keeps_its_processes():
    world = training()
    for host in world.hosts:
        host.ranks.toy.leaf_seconds = 10.0
    world.run(1)
    (late := an_owner(world)).pause(5, ranks_too=False)
    world.leader.kill()
    go_on(world, 3, seconds=100)
    assert late.name not in {x.name for x in world.promises.generations[-1].hosts if x.address}
    assert late.name in world.promises.at_work and late.ranks.toy.owned
    assert fleets(world) == [1, 1] and not restarted(world)


def test_a_machine_whose_hosts_are_killed_in_their_notices_is_not_left_out():
    world = training(3, notice=60.0)
    host = an_owner(world)
    for _ in range(4):
        host.terminate()
        world.run(2)
        host.kill()
        world.run(1)
        host = Host(world, joining=True, address=host.address)
        go_on(world, 6)
    assert host.name in world.promises.at_work


@pytest.mark.parametrize("fault", [Host.kill, Host.destroy])
@pytest.mark.parametrize("stay", [1.0, 40.0])
def test_a_machine_that_is_killed_often_is_left_out_only_if_its_stays_dont_pay(fault, stay):
    world = training(3)
    address = None
    for _ in range(3):
        host = Host(world, joining=True, address=address)
        assert world.run(10, lambda: host.ranks)  # noqa: B023
        world.run(stay)
        fault(host)
        go_on(world, 3)
        world.cuts.clear()
        address = host.address
    host = Host(world, joining=True, address=address)
    go_on(world, 10)
    assert (host.name in world.promises.at_work) == (stay > 1)
