"""A fleet's saves, its stops, and all else that ends its generation."""

from itertools import pairwise
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from samebits.arithmetic.selftest import WrongAnswer
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.actions import Terminate
from samebits.cluster.protocol.fleet import tracker
from samebits.config import Checkpoints
from samebits.errors import Damaged, Diverged, NonFinite, Refused, Unavailable
from samebits.fleet.messages import Differed, Member
from samebits.history.interject import interject
from samebits.history.rewind import rewind
from samebits.results.spot_checks import Difference, Kind, Result
from samebits.store.checkpoints.chains import STEPS_A_FULL_SAVE
from samebits.store.log import run_log
from samebits.store.log.entries import Redone, Saved, SelfTestFailed, Steps
from samebits.trust.unproven import unproven_steps
from tests.cluster.protocol.fleet.scenes import (
    a_fleet,
    an_owner,
    fleets,
    go_on,
    restarted,
    state_of,
    training,
)
from tests.cluster.simulation import fleet_hosts, schedules
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.commands import Distant, command
from tests.cluster.simulation.scenes import TIMEOUT, errors, members, names
from tests.cluster.simulation.world import Host


def saves(world, in_full):
    saved = (each.checkpoint for each in world.promises.entries if isinstance(each, Saved))
    return [each.step for each in saved if each.is_increment != in_full]


def after_entry(world, kind):
    entries = world.promises.entries
    known = len(entries)
    assert world.run(10, lambda: len(entries) > known and isinstance(entries[-1], kind))


@pytest.mark.parametrize("hosts", [1, 3])
def test_every_step_is_saved_and_shown_and_the_last_is_saved_in_full(hosts):
    world = a_fleet(12, checkpoint=Checkpoints(every=5))
    world.launch(hosts)
    world.finish()
    assert (saves(world, False), saves(world, True)) == ([*range(1, 13)], [0, 5, 10, 12])
    for host in world.hosts:
        news = [each for each in host.shown if isinstance(each, m.Committed)]
        assert [record.step for each in news for record in each.records] == [*range(1, 13)]
        assert host.result == m.Outcome(12, 12, "finished")
    assert fleets(world) == [1] and state_of(world).ended.outcome == "finished"


def test_no_step_waits_for_a_full_save():
    world = training(checkpoint=Checkpoints(every=10))
    world.write_seconds = 4.0
    go_on(world, 14 - world.promises.step)
    assert saves(world, True) == [0]
    go_on(world, 10)
    assert 10 in saves(world, True)


def test_a_slow_store_has_at_most_two_saves_under_way():
    world = training(checkpoint=Checkpoints(every=1))
    world.write_seconds = 4.0
    world.run(15)
    assert 3 < world.promises.step <= saves(world, True)[-1] + 2


def test_a_long_chain_gets_a_new_base():
    world = training(checkpoint=Checkpoints(seconds=1e6, keep_every=0))
    go_on(world, 20)
    (base,) = state_of(world).full_checkpoints
    assert base.interim and 16 <= base.step <= 17


def test_a_chain_that_is_dear_to_go_through_gets_one_as_soon_as_the_bytes_allow(monkeypatch):
    monkeypatch.setattr(tracker, "_muon_flops_a_value", lambda spec: tracker.DEAR_CHAIN_FLOPS / 2)
    world = training(checkpoint=Checkpoints(seconds=1e6, keep_every=0))
    go_on(world, 20)
    gaps = {b - a for a, b in pairwise(saves(world, True))}
    assert gaps and gaps <= {STEPS_A_FULL_SAVE, STEPS_A_FULL_SAVE + 1}


def test_hosts_stop_at_until_with_a_full_save():
    world = a_fleet()
    world.launch(3, until=5)
    world.finish()
    assert {host.result for host in world.hosts} == {m.Outcome(5, 5, "until")}
    assert not state_of(world).latest.is_increment


def test_an_idle_host_hears_of_the_end_only_after_the_last_full_save():
    world = training(steps=10)
    idle = Host(world, joining=True)
    world.fleet_planner.too_small.add(idle.name)
    world.write_seconds = 5.0
    assert world.run(30, lambda: idle.result)
    assert saves(world, True)[-1] == 10


@pytest.mark.parametrize(("calm_steps", "moves"), [(5, True), (30, False)])
def test_lockstep_gives_way_for_good_if_it_soon_loses_a_host(calm_steps, moves):
    world = a_fleet()
    world.fleet_planner.why_not = lambda _, __, changes: None if changes else "it is calm"
    world.launch(4, joining=True, remote=True)
    go_on(world, calm_steps)
    assert not any(fleets(world))
    members(world)[0].terminate()
    go_on(world, 5)
    world.launch(1, joining=True, remote=True)
    go_on(world, 30)
    assert bool(fleets(world)[-1]) == moves
    assert sorted(map(bool, fleets(world))) == [*map(bool, fleets(world))]


def test_a_leaver_hands_nothing_over_to_the_first_generation_of_a_fleet():
    world = a_fleet()
    world.fleet_planner.why_not = lambda *_: None if world.promises.step > 3 else "it is early"
    world.launch(3, joining=True, remote=True)
    go_on(world, 5)
    members(world)[0].terminate()
    go_on(world, 5)
    assert [bool(fleet) for fleet in fleets(world)] == [False, True]
    assert len(world.promises.generations[-1].hosts) == 2


@pytest.mark.parametrize("interrupted", [False, True])
def test_a_signal_to_all_stops_them_with_every_step_saved(interrupted):
    world = training()
    after_entry(world, Saved)
    step = world.promises.step
    for host in world.hosts:
        host.told_to_leave = True
        world.after(world.rng.random() / 10, host.deliver, Terminate(interrupted))
    world.finish(3)
    state = state_of(world)
    assert state.ended.outcome == "stopped" and state.step == state.saved <= step + 1
    assert state.step > step or interrupted, "SIGTERM waits for the step under way"
    assert fleets(world) == [1]


def test_hosts_that_all_have_a_notice_work_through_it():
    world = training(notice=10.0)
    step = world.promises.step
    for host in world.hosts:
        host.terminate()
    world.finish(9)
    assert state_of(world).saved == world.promises.step > step + 8


def test_a_lost_file_is_made_up_for_by_a_full_save_and_ends_no_process():
    world = training(checkpoint=Checkpoints(seconds=1e6))
    world.damage(world.promises.kept[-1])
    step = world.promises.step
    go_on(world, 4)
    assert fleets(world) == [1, 1] and not restarted(world)
    assert saves(world, True)[1] >= step


def test_a_store_that_loses_every_increment_ends_the_job():
    def lose(name):
        create(name)
        if "-sums/" in name and name.endswith(".shard"):
            world.disk.files[name] = b""

    world = training()
    create, world.promises.on_create = world.promises.on_create, lose
    world.excuses.add(Unavailable)
    world.finish(60)
    assert {kind for kind, _ in errors(world.hosts)} == {Unavailable}


def test_a_stop_that_finds_a_file_lost_saves_in_full():
    world = training(checkpoint=Checkpoints(seconds=1e6))
    for host in world.hosts:
        host.ranks.toy.leaf_seconds = 100.0
    world.run(3)
    world.damage(last := world.promises.kept[-1])
    for host in world.hosts:
        host.told_to_leave = True
        host.deliver(Terminate(interrupted=True))
    world.finish(5)
    assert state_of(world).latest == world.promises.kept[-1] not in world.promises.damaged
    assert state_of(world).saved == last.step


def test_damage_that_an_heir_meets_sends_the_job_back_to_a_whole_checkpoint():
    world = training(checkpoint=Checkpoints(seconds=1e6), timeout=3.0)
    after_entry(world, Saved)
    world.damage(damaged := world.promises.kept[-1])
    an_owner(world).kill()
    go_on(world, 3, seconds=60)
    assert world.promises.generations[-1].checkpoint.step == damaged.step - 1
    assert damaged in state_of(world).damaged


@pytest.mark.parametrize("illness", ["misreads", "may not write"])
def test_two_hosts_that_fail_in_turn_are_judged_by_one_leader(illness):
    """A leader that stepped down whenever it was left out would forget who else had failed."""
    world = training(2, timeout=3.0)
    leader, (other,) = world.leader, members(world)
    world.excuses |= {Damaged, Refused}
    other.illness = schedules.ILLNESSES["flips bits"]
    assert world.run(5, lambda: state_of(world).current.quarantined)
    leader.illness = other.illness = schedules.ILLNESSES[illness]
    schedules.kill_rank(world, leader)
    damage = leader.agent._election.leader._policy.damaged
    assert world.run(10, lambda: damage or state_of(world).ended)
    assert {each.leader for each in world.promises.generations} == {leader.name}


@pytest.mark.parametrize("ahead", [None, 5])
def test_an_amendment_ends_every_process_at_a_full_save(ahead):
    world = training()
    amend(world, ahead)
    go_on(world, 9)
    (amendment,) = state_of(world).amendments
    assert fleets(world) == [1, 2] and restarted(world) == names(world.hosts)
    assert amendment.after in saves(world, True) and not world.promises.redone
    assert world.promises.generations[-1].cause == "the run was amended"


@pytest.mark.parametrize(
    ("settings", "halts", "is_kept"),
    [
        ({"cluster.min_hosts": 2, "checkpoint.keep": 5}, False, True),
        ({"cluster.min_hosts": 2}, True, False),
        ({"cluster.min_hosts": 2, "cluster.watchdog": 100.0}, False, False),
        ({"checkpoint.sums": False}, False, False),
    ],
)
def test_an_amendment_of_what_only_a_leader_reads_ends_no_process(settings, halts, is_kept):
    def entry(log):
        halted = {"halts": log.state.generation} if halts else {}
        return replace(log.state.amendments[-1], after=None, settings=settings, **halted)

    world = training()
    amend(world)
    go_on(world, 4)
    store = Distant(world, 0.0).store
    with patch.object(run_log, "open_store", lambda url: store):
        interject(store, entry)
    go_on(world, 4)
    assert fleets(world) == [1, 2, 2 if is_kept else 3]
    assert state_of(world).amendments[-1].after in saves(world, True)
    assert world.leader.agent.settings.cluster.min_hosts == settings.get("cluster.min_hosts", 1)


def test_a_new_leader_keeps_no_work_from_before_an_amendment():
    world = training()
    after_entry(world, Saved)
    world.leader.kill()
    amend(world)
    go_on(world, 3)
    assert fleets(world) == [1, 2]


def test_a_rewind_ends_every_process():
    world = training(checkpoint=Checkpoints(every=2))
    command(world, rewind, 2)
    assert world.run(3 * TIMEOUT, lambda: (2, 4) in world.promises.saved)
    assert fleets(world) == [1, 2] and restarted(world) == names(world.hosts)


def test_a_step_that_was_logged_but_not_saved_is_compared_when_it_is_redone():
    world = training()
    after_entry(world, Steps)
    world.leader.kill()
    world.squares = lambda step: "9" * 90
    world.excuses.add(Diverged)
    disputes = lambda: [x for x in world.promises.entries if isinstance(x, Redone) and x.disputed]  # noqa: E731
    assert world.run(TIMEOUT, disputes)
    assert "was redone with grad_norm" in disputes()[0].disputed.difference
    assert state_of(world).saved == world.promises.step - 1


@pytest.mark.parametrize("hosts", [1, 3])
def test_a_step_that_is_not_finite_ends_the_job(hosts):
    world = a_fleet()
    world.squares = lambda step: None if step == 4 else "0"
    world.excuses.add(NonFinite)
    world.launch(hosts)
    world.finish()
    ((kind, text),) = errors(world.hosts)
    assert kind is NonFinite and "tep 4" in text
    assert state_of(world).saved == 3


@pytest.mark.parametrize("kills_the_leader", [False, True])
def test_wrong_bits_on_one_host_drop_all_totals(kills_the_leader):
    world = training()
    an_owner(world).ranks.trouble("error", "A moment has changed in memory.", Diverged.exit_code)
    if kills_the_leader:
        world.leader.kill()
    go_on(world, 3)
    assert fleets(world) == [1, 2]


def test_a_host_that_missed_the_halt_brings_no_work_to_the_next_leader():
    world = training()
    wrong, deaf, _ = members(world)
    deaf.pause(2)
    world.cut([world.leader], [deaf], 100, both_ways=False, how="lose")
    wrong.ranks.trouble("error", "A moment has changed in memory.", Diverged.exit_code)
    assert world.run(1, lambda: not wrong.ranks and not members(world)[-1].ranks)
    wrong.kill()
    world.leader.kill()
    assert deaf.ranks
    go_on(world, 3)
    assert fleets(world)[-1] > 1


def test_a_joiner_that_fails_its_self_test_is_logged_and_ends_alone():
    world = training(3)
    joiner = Host(world, joining=True)
    joiner.illness = "load", "error", WrongAnswer("A known answer is wrong.")
    world.wrong[joiner.address], joiner.excused = None, True
    go_on(world, 6)
    (entry,) = (each for each in world.promises.entries if isinstance(each, SelfTestFailed))
    assert entry.failed.host.name == joiner.name
    assert [host for host in world.hosts if host.result] == [joiner]
    assert (fleets(world), restarted(world)) == ([1], set())
    assert state_of(world).rechecks.doubted == {joiner.address}
    assert not unproven_steps(state_of(world))


def test_a_joiner_that_fails_its_self_test_on_a_machine_that_has_worked_is_barred():
    world = training()
    (first := an_owner(world)).kill()
    go_on(world, 3)
    joiner = Host(world, joining=True, address=first.address)
    joiner.illness = "load", "error", WrongAnswer("A known answer is wrong.")
    world.wrong[joiner.address], joiner.excused = None, True
    assert world.run(30, lambda: world.promises.barred)
    assert world.promises.barred == {joiner.address} and not state_of(world).live


@pytest.mark.parametrize("until", [None, 8])
@pytest.mark.parametrize("min_hosts", [1, 3])
def test_a_leader_that_is_lost_in_the_last_full_save_leaves_it_to_the_next(until, min_hosts):
    world = a_fleet((until and 20) or 8, min_hosts=min_hosts)
    world.launch(4, until=until)
    assert world.run(30, lambda: 7 in world.promises.reached)
    world.write_seconds = 2.0
    assert world.run(30, lambda: 8 in world.promises.reached)
    world.leader.kill()
    world.finish(30)
    assert saves(world, True)[-1] == 8 and not state_of(world).latest.is_increment
    assert fleets(world) == [1, 1]


def test_a_chain_that_misses_its_digest_goes_back_to_before_the_first_part_that_does(monkeypatch):
    def read_part(store, part, blocks, real=fleet_hosts.read_part):
        return {id: x ^ (part == wrong) for id, x in real(store, part, blocks).items()}

    world = training(checkpoint=Checkpoints(seconds=1e6, keep_every=0))
    wrong = world.promises.kept[-1]
    go_on(world, 6)
    for host in world.hosts:
        host.kill()
    world.promises.damaged.add(wrong)
    monkeypatch.setattr(fleet_hosts, "read_part", read_part)
    world.launch(3, joining=True)
    go_on(world, 3, seconds=60)
    loads = [each.checkpoint.step for each in world.promises.generations[1:]]
    assert loads == [*3 * [wrong.step + 6], wrong.step - 1]


def test_a_difference_voids_the_steps_of_a_joiner_and_bars_it():
    """Trap 5: a wrong joiner is in no generation's entry."""
    world = training(3)
    joiner, joined = Host(world, joining=True), world.promises.step
    go_on(world, 5)
    world.wrong[joiner.address] = None
    hosts = tuple(Member(x.name, "", b"", x.address) for x in (joiner, *world.hosts[:2]))
    results = [Result(at, 0, 0, "right", at) for at in range(3)]
    results[0] = replace(results[0], hash="wrong")
    difference = Difference(world.promises.step, Kind("forward", "a kernel"), *results)
    world.hosts[0].deliver(Differed(1, hosts, difference))
    assert world.run(5, lambda: world.promises.faults)
    assert joined <= world.promises.faults[0].kept <= joined + 1
    assert world.run(30, lambda: any(g > 1 for g, _ in world.promises.logged))
    assert world.promises.barred == {joiner.address} and not joiner.ranks
    assert fleets(world)[-1] > 1


def test_leaves_that_hang_everywhere_meet_the_watchdog():
    world = training(3, watchdog=20.0)
    for host in world.hosts:
        schedules.hang_rank(world, host)
    go_on(world, 3, seconds=90)
    assert restarted(world)
