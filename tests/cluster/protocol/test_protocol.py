"""What the protocol does as hosts come, go and fail, and how soon, on a simulated clock."""

import pytest

from samebits.cluster.protocol import messages as m
from samebits.config import Checkpoints, Cluster
from samebits.errors import Refused
from samebits.store.log.entries import Ended
from samebits.store.log.run_log import RunLog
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
    seeds,
    training,
)
from tests.cluster.simulation.world import Host, World, place

# Starting and ending.


@pytest.mark.parametrize("hosts", [1, 8, 64, 256])
@pytest.mark.parametrize(("latency", "limit"), [(0.001, 0.1), (0.01, 0.2)])
def test_a_fresh_start_waits_only_for_its_hosts(hosts, latency, limit):
    world = World()
    world.latency = world.store_latency = latency
    world.launch(hosts)
    assert world.run(limit, lambda: world.promises.generations)
    assert len(last_hosts(world)) == hosts
    assert goes_on_undisturbed(world, 3)


def test_until_stops_with_a_checkpoint_and_the_same_command_goes_on_at_once():
    world = World()
    first = world.launch(3, until=7)
    world.finish(5)
    assert {host.result for host in first} == {m.Outcome(7, 7, "until")}
    second = world.launch(2)
    assert recovery_time(world) < 1
    world.finish()
    assert {host.result for host in second} == {m.Outcome(24, 24, "finished")}
    assert world.promises.redone == 0
    assert [g.cause for g in world.promises.generations] == ["started", "resumed"]
    assert world.promises.entries[-1] == Ended(2, "finished")


def test_a_host_with_an_earlier_until_leaves_and_the_rest_go_on():
    world = World(cluster=Cluster(min_hosts=1))
    early, late = Host(world, expected=2, until=5), Host(world, expected=2)
    world.finish()
    assert (early.result.reason, early.result.saved, late.result.reason) == ("until", 5, "finished")
    assert world.promises.redone == 0


def test_a_finished_run_says_so_to_a_late_host_and_stays_as_it_is():
    world = training(2, steps=24)
    world.finish()
    before = dict(world.disk.files)
    (late,) = world.launch()
    world.finish(1)
    assert late.result == m.Outcome(24, 24, "finished") and world.disk.files == before


@seeds
@pytest.mark.parametrize("reachable", [True, False])
def test_the_same_job_started_twice_leaves_one_history(seed, reachable):
    world = World(seed)
    first, second = world.launch(2), world.launch(2)
    if not reachable:  # as on two machines, each listening on its loopback
        world.cut(first, second, ENDLESS, how="reject")
    world.finish()
    assert {host.result for host in world.hosts} == {m.Outcome(24, 24, "finished")}
    assert [record.step for record in RunLog(world.store).steps()] == list(range(1, 25))


@seeds
@pytest.mark.parametrize("same_addresses", [True, False])
def test_resuming_after_everything_was_killed_waits_for_nothing(seed, same_addresses):
    world = training(seed=seed)
    for host in world.hosts:
        host.kill()
    for old in world.hosts[:2]:
        Host(world, expected=2, address=old.address if same_addresses else None)
    assert recovery_time(world) < 1


def test_training_waits_for_min_hosts():
    world = World(cluster=Cluster(min_hosts=3))
    first, _ = Host(world), Host(world)
    world.run(10 * TIMEOUT)
    assert not world.promises.entries
    assert (
        m.Notice("Waiting for more hosts: 2 of the 3 that the job needs are here.") in first.shown
    )
    Host(world)
    assert recovery_time(world) < 2
    first.kill()
    world.run(10 * TIMEOUT)
    assert len(world.promises.generations) == 1
    Host(world)
    world.finish()


def test_a_job_that_no_longer_fits_waits_for_hosts_and_one_that_never_did_is_refused():
    def needs_three(hosts, resizing):
        if len(hosts) < 3:
            raise Refused("The job needs 3 GB.")
        return place(hosts, resizing)

    world = World(steps=ENDLESS, place=needs_three)
    world.excuses.add(Refused)
    few = world.launch(2)
    world.finish(1)
    assert errors(few) == {(Refused, "The job needs 3 GB.")} and not world.promises.entries
    world.excuses.clear()
    enough = world.launch(3)
    world.run(5)
    enough[0].kill()
    world.run(5 * TIMEOUT)
    Host(world)
    assert recovery_time(world) < 2


@pytest.mark.parametrize("joining", [True, False])
def test_the_first_host_back_waits_for_the_rest_if_it_was_started_alone(joining):
    def needs_three(hosts, resizing):
        if len(hosts) < 3:
            raise Refused("The job needs 3 GB.")
        return place(hosts, resizing)

    world = training(3, place=needs_three)
    world.excuses.add(Refused)
    for host in world.hosts:
        host.kill()
    first = Host(world, joining=joining)
    world.run(5 * TIMEOUT)
    if not joining:
        assert errors([first]) == {(Refused, "The job needs 3 GB.")}
        return
    assert first.alive and m.Notice("Waiting for more hosts: The job needs 3 GB.") in first.shown
    Host(world, joining=True), Host(world, joining=True)
    assert recovery_time(world) < TIMEOUT


# Crashes, pauses and cuts.


@seeds
@roles
@pytest.mark.parametrize("fault", [schedules.kill_rank, lambda world, host: host.kill()])
def test_steps_run_within_two_seconds_of_a_kill(seed, role, fault):
    world = training(seed=seed)
    victim = pick(world, role)
    fault(world, victim)
    assert recovery_time(world) < 1
    assert last_hosts(world) == names(world.listening.values())
    cause = world.promises.generations[1].cause
    assert victim.name in cause and ("killed" if victim.alive else "died") in cause
    assert goes_on_undisturbed(world, 2 * TIMEOUT)


@seeds
@roles
def test_steps_run_within_the_time_out_and_three_seconds_of_silence(seed, role):
    world = training(seed=seed)
    victim = pick(world, role)
    victim.destroy()
    assert TIMEOUT < recovery_time(world) < TIMEOUT + 3
    assert len(last_hosts(world)) == 7
    assert f"{victim.name} " in world.promises.generations[1].cause


@seeds
@roles
@pytest.mark.parametrize("ranks_too", [True, False])
def test_a_pause_shorter_than_the_time_out_is_waited_for(seed, role, ranks_too):
    world = training(seed=seed)
    pick(world, role).pause(TIMEOUT - 0.01, ranks_too)
    assert goes_on_undisturbed(world, 3 * TIMEOUT)


@seeds
def test_agents_that_were_all_paused_suspect_nobody(seed):
    world = training(seed=seed)
    for host in world.hosts:
        host.pause(10 * TIMEOUT + 3 * world.rng.random())
    world.run(10 * TIMEOUT)
    assert goes_on_undisturbed(world, 2 * TIMEOUT)


@seeds
def test_a_replaced_leader_wakes_commits_nothing_and_joins(seed):
    world = training(seed=seed)
    old = world.leader
    old.pause(2 * TIMEOUT, ranks_too=False)
    world.run(3 * TIMEOUT)
    causes = [g.cause for g in world.promises.generations[1:]]
    assert causes == [f"the leader {old.name} fell silent", f"host {old.name} joined"]
    assert world.leader is not old and len(last_hosts(world)) == 8


@pytest.mark.slow
@seeds
@pytest.mark.parametrize("direction", ["both", "out", "in"])
@pytest.mark.parametrize("with_leader", [True, False])
def test_the_larger_side_of_a_cut_goes_on_and_the_rest_rejoin(seed, direction, with_leader):
    world = training(seed=seed)
    few = [world.leader if with_leader else members(world)[2], *members(world)[:2]]
    many = [host for host in world.hosts if host not in few]
    ends = (many, few) if direction == "in" else (few, many)
    world.cut(*ends, 12 * TIMEOUT, both_ways=direction == "both")
    seconds = recovery_time(world)
    assert last_hosts(world) == names(many)
    assert seconds < TIMEOUT + 3
    assert goes_on_undisturbed(world, 9 * TIMEOUT)
    world.run(4 * TIMEOUT)
    assert len(last_hosts(world)) == 8


@pytest.mark.slow
@seeds
@roles
@pytest.mark.parametrize("direction", ["both", "out", "in"])
def test_a_firewall_that_refuses_one_host_leaves_the_rest_training(seed, role, direction):
    world = training(seed=seed)
    alone = pick(world, role)
    ends = (world.hosts, [alone]) if direction == "in" else ([alone], world.hosts)
    world.cut(*ends, ENDLESS, direction == "both", how="reject")
    world.run(2 * TIMEOUT)
    assert last_hosts(world) == names(world.hosts) - {alone.name}
    assert goes_on_undisturbed(world, 10 * TIMEOUT)


def test_a_host_that_the_leader_cannot_reach_names_the_addresses_and_the_option():
    world = training(2)
    joiner = Host(world)
    world.cut([world.leader], [joiner], ENDLESS, both_ways=False, how="reject")
    assert goes_on_undisturbed(world, 5 * TIMEOUT)
    (notice,) = joiner.shown
    assert all(word in notice.text for word in (joiner.address, world.leader.address, "--address"))


@seeds
def test_a_minority_goes_on_when_the_rest_never_come_back(seed):
    world = training(seed=seed)
    for host in members(world)[1:]:
        host.destroy()
    assert recovery_time(world) < 3 * TIMEOUT
    assert len(last_hosts(world)) == 2


@pytest.mark.slow
def test_of_two_hosts_that_cannot_reach_each_other_one_is_left_out_ever_longer():
    world = training()
    pair = members(world)[:2]
    world.cut(pair[:1], pair[1:], 40 * TIMEOUT)
    world.run(3 * TIMEOUT)
    assert len(last_hosts(world)) == 7 and len(last_hosts(world) & names(pair)) == 1
    world.run(37 * TIMEOUT)
    causes = [g.cause for g in world.promises.generations if "left out" in g.cause]
    assert [cause.split()[-2] for cause in causes] == ["60", "120", "240", "480"]
    world.run(40 * TIMEOUT)
    assert len(last_hosts(world)) == 8


def test_the_watchdog_halts_ranks_that_are_alive_but_stuck():
    world = training(cluster=Cluster(watchdog=40))
    schedules.hang_rank(world, pick(world, "member"))
    assert 39 < recovery_time(world) < 42
    assert "cluster.watchdog" in world.promises.generations[1].cause


@pytest.mark.parametrize("hosts", [64, 256])
def test_many_hosts_elect_with_a_few_store_calls_each_and_one_generation(hosts):
    world = training(hosts, checkpoint=Checkpoints(seconds=100))
    calls, step = world.disk.calls, world.promises.step
    world.leader.kill()
    assert recovery_time(world) < 1
    assert world.disk.calls - calls < 8 * hosts
    assert len(world.promises.generations) == 2 and len(last_hosts(world)) == hosts - 1
    assert world.run(6, lambda: world.promises.step > step)  # nothing was saved, so all is redone
    calls = world.disk.calls
    assert goes_on_undisturbed(world, 4)
    assert world.disk.calls - calls < 30


@pytest.mark.slow
def test_one_kill_a_minute_keeps_95_percent_of_the_rate():
    fault_free, rough = training(4), training(4)
    for minute in range(10):
        victim = rough.leader if minute % 2 else pick(rough, "member")
        victim.kill()
        rough.run(seconds := 60 * rough.rng.random())
        Host(rough)
        rough.run(60 - seconds)
    fault_free.run(600)
    assert rough.promises.step > 0.95 * fault_free.promises.step


# Leaving and joining.


@seeds
@pytest.mark.parametrize("who", ["leader", "member", "all"])
def test_sigterm_loses_no_step(seed, who):
    world = training(seed=seed, checkpoint=Checkpoints(seconds=100))
    leavers = list(world.hosts) if who == "all" else [pick(world, who)]
    for host in leavers:
        host.terminate()
    world.run(2)
    (outcome,) = {host.result for host in leavers}
    assert outcome.reason == "stopped" and outcome.saved == outcome.step > 5
    if who == "all":
        assert world.promises.entries[-1] == Ended(1, "stopped")
        world.launch(2)
    world.run(2)
    assert world.promises.step > outcome.step and world.promises.redone == 0
    cause = "resumed" if who == "all" else f"host {leavers[0].name} left"
    assert [g.cause for g in world.promises.generations] == ["started", cause]


def test_hosts_that_arrive_close_together_join_together_and_lose_no_step():
    world = training(2, checkpoint=Checkpoints(seconds=100))
    for _ in range(6):
        Host(world)
        world.run(0.5)
    world.run(3)
    assert len(world.promises.generations) == 2 and len(last_hosts(world)) == 8
    assert world.promises.redone == 0


def test_a_joiner_that_cannot_start_its_ranks_is_refused_alone(monkeypatch):
    world = training(2)
    world.excuses.add(Refused)
    joiner, load = Host(world), Ranks.load

    def load_or_refuse(ranks):
        if ranks.host is joiner:
            return ranks.trouble("error", "Too little memory.", Refused.exit_code)
        return load(ranks)

    monkeypatch.setattr(Ranks, "load", load_or_refuse)
    world.run(5)
    assert errors([joiner]) == {(Refused, "Too little memory.")}
    assert "could not join: Too little memory." in world.promises.generations[-1].cause
    assert goes_on_undisturbed(world, 10) and world.promises.redone == 0
