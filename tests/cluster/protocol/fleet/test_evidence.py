"""Evidence of a wrong result reaches the log once, whatever strikes during its inquiry."""

from functools import partial

import pytest
from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.actions import Terminate
from samebits.errors import Diverged
from samebits.fleet.messages import Differed, Member
from samebits.results.spot_checks import Difference, Kind, Result
from samebits.store.log.entries import Readmitted, Redone, Unproven
from samebits.store.log.run_log import RunLog
from samebits.trust.unproven import unproven_gaps
from tests.cluster.protocol.fleet.scenes import go_on, state_of, training
from tests.cluster.simulation import fleets
from tests.cluster.simulation.fleet_hosts import FleetRanks
from tests.cluster.simulation.scenes import TIMEOUT, members
from tests.cluster.simulation.world import Host

MOMENTS = [0.0, 0.004, 0.01, 0.02, 0.05, 0.1, 0.2, 0.4, 1.0, 3.0]


def differs(world, finder, hosts, step=None, unsettled=False):
    """The first of the `hosts` is wrong, and a third of them shows that."""
    world.wrong.setdefault(hosts[0].address, None)
    named = tuple(Member(host.name, "", b"", host.address) for host in hosts)
    results = [Result(at, 0, 0, str(at == 0), at) for at in range(len(hosts))]
    difference = Difference(step or world.promises.step, Kind("forward", "a kernel"), *results)
    finder.ranks.differs = True
    finder.deliver(Differed(finder.ranks.toy.table.serial.generation, named, difference, unsettled))


def fails_its_total(owner):
    failure = m.Failure("Its sums are not those of the frames.", Diverged.exit_code)
    owner.deliver(m.Trouble(owner.ranks.plan.generation, "error", failure, wrong_sums=True))
    owner.ranks.die()


def a_spot_check(world, wrong, other):
    for finder in wrong, other:
        differs(world, finder, [wrong, other], unsettled=True)


def a_total(world, wrong, other):
    fails_its_total(wrong)


def a_leaf(world, wrong, other):
    """The other host computes the wrong one's leaves too, as a backup would."""
    leaves, toy = (
        world.leader.agent._election.leader._monitor.tracker.table._leaves,
        wrong.ranks.toy,
    )
    toy._result = lambda leaf, real=toy._result: replace(real(leaf), loss=4.0)
    takes = toy._take, other.ranks.toy._take
    toy._take = lambda *parcel: [take(*parcel) for take in takes]
    assert world.run(30, lambda: leaves.difference)


def stop(world, hosts, interrupted):
    for host in hosts:
        host.told_to_leave = True
        host.deliver(Terminate(interrupted))


FAULTS = {
    "the leader is killed": lambda world, wrong: world.leader.kill(),
    "the leader is paused": lambda world, wrong: world.leader.pause(3 * TIMEOUT),
    "the leader has a notice": lambda world, wrong: world.leader.terminate(),
    "Ctrl-C": lambda world, wrong: stop(world, world.hosts, True),
    "all have a notice": lambda world, wrong: stop(world, world.hosts, False),
}


def suspected(world):
    """The machines whose steps the log has ever left unproven."""
    states = (record.state for record in RunLog(world.store).history() if record.state)
    return {gap.machine for state in states for gap in unproven_gaps(state)}


def a_scene():
    world = training(5)
    world.excuses.add(Diverged)
    return world, *members(world)[:3]


@pytest.mark.slow
@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("evidence", [a_spot_check, a_total, a_leaf])
def test_no_stop_and_no_change_of_leader_loses_evidence(evidence, fault):
    for moment in MOMENTS:
        world, wrong, other, third = a_scene()
        evidence(world, wrong, other)
        third.pause(TIMEOUT / 2)
        world.run(moment)
        FAULTS[fault](world, wrong)
        assert world.run(3 * TIMEOUT, partial(is_logged, world, wrong)), moment


def is_logged(world, wrong):
    entries = world.promises.entries
    has_news = isinstance(entries[-1], Unproven | Redone) or world.promises.faults
    return has_news and wrong.address in suspected(world)


@pytest.mark.parametrize("evidence", [a_spot_check, a_total, a_leaf])
def test_it_is_in_the_log_before_any_roll_call(evidence):
    world, wrong, other, third = a_scene()
    evidence(world, wrong, other)
    third.pause(TIMEOUT / 2)
    world.run(0.5)
    for host in world.hosts:
        host.kill()
    assert wrong.address in {gap.machine for gap in unproven_gaps(state_of(world))}


@pytest.mark.parametrize("evidence", [a_spot_check, a_total])
def test_it_outlasts_its_hosts_while_the_store_is_slow(evidence):
    world, wrong, other, _ = a_scene()
    world.fail_store("down", 2.0)
    world.run(1)
    evidence(world, wrong, other)
    world.run(0.1)
    assert wrong.agent.unlogged_finding
    wrong.kill()
    other.kill()
    go_on(world, 3, seconds=60)
    assert wrong.address in suspected(world)


def test_an_inquiry_that_ends_accuses_only_the_wrong_host():
    world, wrong, other, third = a_scene()
    a_spot_check(world, wrong, other)
    world.run(2)
    assert other.ranks and not world.promises.faults
    differs(world, other, [wrong, other, third])
    go_on(world, 5, seconds=60)
    assert len(world.promises.faults) == 1
    assert state_of(world).rechecks.accused.keys() == world.promises.barred == {wrong.address}


def test_an_inquiry_whose_hosts_are_lost_voids_their_steps_and_ends_no_job():
    world, wrong, other, _ = a_scene()
    a_spot_check(world, wrong, other)
    world.run(1)
    wrong.kill()
    other.kill()
    go_on(world, 3, seconds=60)
    (fault,) = world.promises.faults
    assert fault.machines == {wrong.address, other.address} and not fault.stops


@pytest.mark.slow
@pytest.mark.parametrize("readmits", [False, True])
@pytest.mark.parametrize("unsettled", [False, True])
def test_a_late_finding_about_a_barred_machine_voids_nothing(unsettled, readmits):
    world, wrong, other, sleeper = a_scene()
    step, parties = world.promises.step, [wrong, sleeper, other][: 3 - unsettled]
    differs(world, sleeper, parties, step - 1, unsettled)
    sleeper.pause(6 * TIMEOUT)
    differs(world, other, [wrong, other, sleeper], step)
    assert world.run(5, lambda: world.promises.faults)
    wrong.kill()
    world.wrong.clear()
    if readmits:
        assert RunLog(world.store).append(Readmitted((wrong.address,)))
        Host(world, joining=True, address=wrong.address)
    assert world.run(9 * TIMEOUT, lambda: world.now > sleeper.asleep_until and sleeper.ranks)
    assert len(world.promises.faults) == 1


@pytest.mark.slow
def test_a_late_finding_about_a_machine_whose_steps_are_gone_bars_it_and_voids_nothing():
    world, wrong, other, sleeper = a_scene()
    differs(world, sleeper, [other, sleeper, wrong])
    sleeper.pause(6 * TIMEOUT)
    world.wrong.clear()
    differs(world, wrong, [wrong, other, sleeper])
    assert world.run(5, lambda: world.promises.faults)
    other.kill()
    world.wrong[other.address] = None
    assert world.run(9 * TIMEOUT, lambda: len(world.promises.faults) > 1)
    late = world.promises.faults[1]
    assert late.machines == {other.address} and late.kept == late.last > late.step


def test_a_wrong_total_counts_once():
    world, wrong, _, _ = a_scene()
    fails_its_total(wrong)
    world.run(0.5)
    world.leader.kill()
    go_on(world, 10, seconds=60)
    assert sum(isinstance(x, Redone) and bool(x.disputed) for x in world.promises.entries) == 1


@pytest.mark.slow
@pytest.mark.parametrize("min_hosts", [2, 4])
def test_a_sender_whose_frames_fail_is_left_out_or_ends_the_job(min_hosts):
    def sabotage(ranks, step):
        if hit := bool(ranks.plan.fleet and bad.ranks and bad.ranks.plan.fleet):
            fails_its_total(ranks.host)
        return hit

    world = training(4, min_hosts=min_hosts)
    world.excuses.add(Diverged)
    bad, step, world.sabotage = members(world)[0], world.promises.step, sabotage
    world.run(120, lambda: world.promises.step > step + 10 or not world.listening)
    if min_hosts == 4:
        assert {host.result.exit_code for host in world.hosts} == {Diverged.exit_code}
    else:
        assert world.promises.step > step + 10
    assert len(world.promises.generations) < 20


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, 100, 25))
def test_the_promises_hold_among_faults_that_strike_in_long_inquiries(first, monkeypatch):
    for seed in range(first, first + 25):
        monkeypatch.setattr(FleetRanks, "inquiry_seconds", (0.3, 1.0, 4.0)[seed % 3])
        try:
            fleets.run("wrong", seed)
        except Exception as error:
            error.add_note(f"The seed is {seed}.")
            raise


def test_the_leaders_machine_keeps_a_leaf_with_two_results_until_the_log_has_it():
    world, wrong, other, _ = a_scene()
    leader = world.leader
    a_leaf(world, wrong, other)
    world.fail_store("down", 2.0)
    world.run(1)
    assert wrong.address in {host.hostname for host in leader.agent.unlogged_finding.hosts}
    world.run(TIMEOUT)
    assert wrong.address in suspected(world) and not leader.agent.unlogged_finding


def test_a_leaf_with_two_results_outlasts_a_leader_that_could_not_write():
    world, wrong, other, _ = a_scene()
    a_leaf(world, wrong, other)
    world.fail_store("down", 1.0)
    del wrong.ranks.toy._result
    world.leader.kill()
    for host in wrong, other:  # Their processes could show both results again.
        host.kill()
    go_on(world, 3, seconds=90)
    assert wrong.address in suspected(world)
    assert sum(isinstance(x, Redone) and bool(x.disputed) for x in world.promises.entries) == 1
