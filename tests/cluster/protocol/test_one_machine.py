"""The hosts of one machine may share a fault, so together they are only one witness."""

import pytest
from msgspec.structs import replace

from samebits.cluster.protocol import gatherer
from samebits.cluster.protocol.placement import Placement
from samebits.cluster.protocol.plans import Peer
from samebits.cluster.protocol.quarantine import Quarantine
from samebits.compat.old_states import as_older_releases
from samebits.config import Checkpoints, Cluster
from samebits.errors import Diverged
from samebits.store.log.rules import fold
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Passed
from tests.cluster.protocol.test_after_a_void import kill_all
from tests.cluster.protocol.test_search import err_unseen, on_machine
from tests.cluster.protocol.test_voiding import run_to
from tests.cluster.protocol.test_wrong_hosts import SWEEP, caught, checked, notices
from tests.cluster.simulation.scenes import (
    ENDLESS,
    TIMEOUT,
    errors,
    goes_on_undisturbed,
    last_hosts,
    members,
)
from tests.cluster.simulation.world import Host


def three_bad_hosts(world, machine):
    def spoil(ranks, step):  # in no kind of piece
        if ranks.host in hosts:
            ranks.blocks = {id: value ^ 8 for id, value in ranks.blocks.items()}
            ranks.erred[step] = None

    hosts = [on_machine(world, f"{machine}/{part}") for part in range(3)]
    world.sabotage, world.wrong["nowhere"] = spoil, 0
    world.excuses.add(Diverged)
    return hosts


def test_they_void_no_step_whose_redo_differs():
    world = checked(3, seconds=2, checkpoint=Checkpoints(every=50))
    run_to(world, 90)
    kill_all(world)
    hosts = three_bad_hosts(world, "bad")
    world.run(10 * TIMEOUT)
    assert not world.promises.faults and not world.promises.wrong_steps
    assert {kind for kind, _ in errors(hosts)} == {Diverged}


def in_doubt_with_another_machine():
    world = checked(2, seconds=2, checkpoint=Checkpoints(every=1000))
    world.excuses.add(Diverged)
    bad = members(world)[0]
    assert caught(world, bad).kept == 0
    world.finish(TIMEOUT)
    del world.wrong[bad.address]
    return world, bad.address


def test_they_do_not_lift_a_doubt_between_two_machines():
    world, machine = in_doubt_with_another_machine()
    hosts = three_bad_hosts(world, machine)
    world.run(4 * TIMEOUT)
    assert not world.promises.wrong_steps
    assert len(world.promises.generations) == 1 and "two machines" in notices(hosts[0])


def test_one_command_on_a_machine_in_doubt_ends_with_code_4():
    world, machine = in_doubt_with_another_machine()
    peers = [peer(world, f"{machine}/{part}", later=part) for part in range(3)]
    hosts = [Host(world, expected=3, me=each) for each in peers]
    world.finish(2 * TIMEOUT)
    ((kind, text),) = errors(hosts)
    assert kind is Diverged and "two machines" in text and len(world.promises.generations) == 1


def test_they_go_on_beside_another_machine_and_wait_if_it_leaves_before_a_sweep():
    world, machine = in_doubt_with_another_machine()
    for part in range(3):
        on_machine(world, f"{machine}/{part}")
    other = Host(world, joining=True)
    assert world.run(4 * TIMEOUT, lambda: len(world.promises.digests) > 2)
    other.terminate()
    world.run(4 * TIMEOUT)
    assert last_hosts(world) >= {other.name}
    Host(world, joining=True)
    world.run(4 * TIMEOUT)
    suspects = RunLog(world.store).state.checks.suspects
    assert machine not in [each.hostname for each in suspects]
    assert goes_on_undisturbed(world, TIMEOUT)


def peer(world, hostname, later=0):
    name = f"h{len(world.hosts) + later:03d}"
    return Peer(name, f"at-{name}", (1,), hostname=hostname)


def killed_under_release_3(monkeypatch):
    def as_release_3_wrote_it(*arguments):
        plan, entry = real(*arguments)
        return plan, replace(entry, cores={}, thinned=())

    real = gatherer.next_generation
    with monkeypatch.context() as patch:
        patch.setattr(gatherer, "next_generation", as_release_3_wrote_it)
        world = checked(3, seconds=2, checkpoint=Checkpoints(every=1))
        kill_all(world)
    return world


def test_steps_on_cores_that_no_entry_names_are_not_cleared_by_later_sweeps(monkeypatch):
    world = killed_under_release_3(monkeypatch)
    state = RunLog(world.store).state
    assert not state.checks.is_checked(state.saved)
    for host in list(world.hosts):
        Host(world, address=host.address, joining=True)
    world.run(4 * TIMEOUT)
    checks = RunLog(world.store).state.checks
    assert not checks.is_checked(state.saved) and checks.is_checked(state.step + 1)


@pytest.mark.parametrize("machine", ["same", "other"])
def test_nor_are_the_last_steps_of_release_2(machine, monkeypatch):
    world = killed_under_release_3(monkeypatch)
    state, host = RunLog(world.store).state, world.hosts[0]
    state = next(as_older_releases(state))
    hosts = (peer(world, host.address if machine == "same" else "other"),)
    placed = Placement(hosts, {}, (1,))
    setup = host.agent._context.setup
    _, entry = gatherer.next_generation(setup, state, placed, state.latest, ENDLESS, "", ())
    checks = fold(state, entry).checks.after_pass(Passed(9, state.step + 50), entry.hostnames)
    assert checks.unchecked(0, state.step + 50) == ((1, state.step),)


def test_a_search_that_stops_just_after_a_gap_leaves_no_step_cleared():
    world = checked(4, seconds=30, checkpoint=Checkpoints(every=1, keep=300))
    leaver, bad, _ = members(world)
    leaver.terminate()
    assert world.run(TIMEOUT, lambda: len(world.promises.generations) == 2)
    left = world.promises.generations[1].checkpoint.step
    world.step_seconds = 2  # so that each step has its own entry
    run_to(world, left + 2)
    world.wrong[bad.address] = (left + 1) % SWEEP  # The first sweep just passes.
    assert world.run(10 * TIMEOUT, lambda: world.promises.faults)
    world.step_seconds, kept = 0.4, world.promises.faults[0].kept
    kill_all(world)
    checks = RunLog(world.store).state.checks
    assert checks.is_checked(1) and not checks.is_checked(kept)
    hosts = three_bad_hosts(world, "other")
    world.run(10 * TIMEOUT)
    assert "Any step from 1 on may be wrong" in hosts[0].result.text
    assert RunLog(world.store).state.checks.unchecked(0, kept) == ((1, kept),)


@pytest.mark.slow
@pytest.mark.parametrize("absence", ["quarantine", "no ranks"])
def test_a_search_calls_on_a_second_machine_that_has_no_part_in_the_redo(absence, monkeypatch):
    def leave_the_second_out(quarantine, entries):
        quarantine.add(second.name, "it was paused", cost=100 * TIMEOUT)

    world = checked(3, seconds=2, checkpoint=Checkpoints(every=10, keep=50))
    err_unseen(world, bad := members(world)[0], 25)
    run_to(world, 80)
    caught(world, bad)
    kill_all(world)
    if absence == "quarantine":
        monkeypatch.setattr(Quarantine, "restore", leave_the_second_out)
    else:
        world.place = lambda hosts, resizing: ({}, (1, 1, 1, 0)[: len(hosts)])
    world.settings = replace(world.settings, cluster=Cluster(min_hosts=3))
    hosts = [on_machine(world, f"one/{part}") for part in range(3)]
    hosts.append(second := on_machine(world, "two"))
    world.run(20 * TIMEOUT)
    assert {host.result for host in hosts} == {None}
    assert not world.promises.wrong_steps and goes_on_undisturbed(world, TIMEOUT)
