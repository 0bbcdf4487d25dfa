"""A fault may be so bad that the ranks' next start shows it before any spot check does."""

from functools import partial

import pytest
from msgspec.structs import replace

from samebits.arithmetic.selftest import WrongAnswer
from samebits.cluster.protocol import gatherer
from samebits.cluster.protocol.messages import Finding
from samebits.cluster.protocol.self_tests import entry_for
from samebits.cluster.protocol.wrong_hosts import void_for_finding
from samebits.config import Checkpoints, Cluster
from samebits.errors import Diverged
from samebits.store.checkpoints.folders import list_folders
from samebits.store.log.entries import Rewound
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Suspect
from samebits.trust.unproven import unproven_steps
from tests.cluster.protocol.test_after_a_void import kill_all
from tests.cluster.protocol.test_search import err_unseen
from tests.cluster.protocol.test_voiding import run_to
from tests.cluster.protocol.test_wrong_hosts import SWEEP, caught, checked
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.scenes import (
    ENDLESS,
    TIMEOUT,
    errors,
    goes_on_undisturbed,
    last_hosts,
    members,
    pick,
    roles,
)
from tests.cluster.simulation.world import Host, World

ILLNESS = "load", "error", WrongAnswer("The self-test got wrong bits.")


def spoil_two_steps(world, host):
    """Their kind of piece has just had its turn."""
    world.wrong[host.address] = host.ranks.step % SWEEP
    run_to(world, host.ranks.step + 2)
    assert world.promises.wrong_steps and not world.promises.faults


def require_barred(world, host):
    world.run(2 * TIMEOUT)
    (fault,) = world.promises.faults
    assert "self-test" in fault.text and world.promises.barred == {host.address}
    assert not world.promises.wrong_steps and host.name not in last_hosts(world)
    assert goes_on_undisturbed(world, 10 * TIMEOUT)


@roles
def test_its_steps_are_voided_when_another_host_leaves(role):
    world = checked()
    bad = pick(world, role)
    spoil_two_steps(world, bad)
    bad.illness = ILLNESS
    members(world)[-1].terminate()
    require_barred(world, bad)


def test_its_steps_are_voided_when_it_comes_back():
    world = checked()
    bad = pick(world, "member")
    spoil_two_steps(world, bad)
    bad.terminate()
    world.run(TIMEOUT)
    again = Host(world, address=bad.address, joining=True)
    again.illness = ILLNESS
    require_barred(world, again)


def test_it_settles_a_doubt_between_two_hosts():
    world = checked(2)
    world.excuses.add(Diverged)
    caught(world, world.hosts[1])
    world.finish()
    sound, bad = [Host(world, address=each.address, joining=True) for each in world.hosts[:2]]
    bad.illness = ILLNESS
    Host(world, joining=True)
    world.run(4 * TIMEOUT)
    assert world.promises.barred == {bad.address} and sound.name in last_hosts(world)


def test_a_newcomer_ends_with_its_error_and_voids_nothing():
    world = checked()
    new = Host(world, joining=True)
    new.illness, new.excused = ILLNESS, True
    world.run(2 * TIMEOUT)
    assert new.result.exit_code == Diverged.exit_code and not world.promises.faults
    assert goes_on_undisturbed(world, TIMEOUT)


def started_again(world, ill):
    """All hosts stop and start. Returns the new ones, which fail at the `ill` addresses."""
    old = list(world.listening.values())
    for host in old:
        host.terminate()
    world.finish()
    hosts = [Host(world, address=host.address, joining=True) for host in old]
    for host in hosts:
        if host.address in ill:
            host.illness, host.excused = ILLNESS, True
    return hosts


@pytest.mark.slow
def test_its_steps_are_voided_and_set_aside_after_the_whole_job_restarts():
    world = checked()
    bad = pick(world, "member")
    hosts = started_again(world, [bad.address])
    world.wrong[bad.address] = 0
    require_barred(world, next(host for host in hosts if host.illness))
    (fault,) = world.promises.faults
    assert fault.set_aside == fault.checkpoints != ()


def test_a_bad_build_on_all_hosts_ends_the_job_and_voids_nothing():
    world = checked(3, cluster=Cluster(min_hosts=3))
    hosts = started_again(world, list(world.listening))
    world.finish()
    assert {host.result.exit_code for host in hosts} == {Diverged.exit_code}
    assert not world.promises.faults


def test_one_that_is_mended_before_any_void_has_its_last_steps_never_cleared():
    world = checked(3, cluster=Cluster(min_hosts=3))
    hosts = started_again(world, list(world.listening))
    last = world.promises.step
    assert world.run(4 * TIMEOUT, lambda: "self-test" in world.promises.generations[-1].cause)
    for host in hosts:
        host.illness = None
    world.run(4 * TIMEOUT)
    checks = RunLog(world.store).state.checks
    assert checks.is_checked(last + 1) and not checks.is_checked(last)


def test_a_newcomer_after_a_crash_never_answers_for_the_steps_that_were_to_be_redone():
    world = checked(3, checkpoint=Checkpoints(every=1000))
    kill_all(world)
    world.launch(3, joining=True)
    for _ in range(10):  # as a scheduler does
        if "new" not in world.listening:
            new = Host(world, address="new", joining=True)
            new.illness, new.excused = ILLNESS, True
        world.run(TIMEOUT)
    assert not world.promises.faults and world.promises.step > 100


@pytest.mark.parametrize("needed", [1, 3])
def test_a_build_that_goes_bad_on_all_hosts_of_a_live_job_ends_it(needed):
    world = checked(3, cluster=Cluster(min_hosts=needed))
    for host in world.hosts:
        host.illness, host.excused = ILLNESS, True
    amend(world)
    assert world.run(TIMEOUT, lambda: len(world.promises.generations) > 1)
    world.wrong = dict.fromkeys(world.listening, 0)
    assert world.run(10 * TIMEOUT, lambda: not world.listening) and not world.promises.faults


def test_its_steps_are_voided_with_no_spot_checks():
    world = World(0, ENDLESS, Checkpoints(every=10, keep=50), Cluster(spot_checks=0))
    world.launch(4, joining=True)
    run_to(world, 20)
    err_unseen(world, bad := members(world)[0], 25)
    run_to(world, 27)
    bad.illness, bad.excused, world.wrong[bad.address] = ILLNESS, True, 0
    members(world)[-1].terminate()
    world.run(4 * TIMEOUT)
    assert bad.name not in last_hosts(world) and world.promises.step > 40
    assert not world.promises.wrong_steps


def failed_alone(spot_checks, spoils, successor=False):
    """A lone host stops, and fails when it is started again. Another may train in between."""
    world = World(0, ENDLESS, Checkpoints(every=10, keep=50), Cluster(spot_checks=spot_checks))
    world.sweep = SWEEP if spot_checks else 0
    (host,) = world.launch(1, joining=True)
    err_unseen(world, host, 25 if spoils else ENDLESS)
    run_to(world, 37)
    host.terminate()
    world.finish()
    if successor:
        Host(world, joining=True, until=200)
        world.finish()
    again = Host(world, address=host.address, joining=True)
    again.illness = ILLNESS
    world.finish()
    assert "self-test" in again.result.text
    return world


@pytest.mark.parametrize("spot_checks", [0, 0.01])
@pytest.mark.parametrize("successor", [False, True])
def test_other_machines_void_its_wrong_steps_though_no_host_passed(spot_checks, successor):
    world = failed_alone(spot_checks, True, successor)
    world.launch(3, joining=True)
    assert world.run(10 * TIMEOUT, lambda: world.promises.step > 200 and world.promises.faults)
    assert [fault.kept for fault in world.promises.faults] == [25]
    assert world.run(10 * TIMEOUT, lambda: RunLog(world.store).state.step > 200)
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps


@pytest.mark.parametrize("spot_checks", [0, 0.01])
@pytest.mark.parametrize("successor", [False, True])
def test_one_machine_builds_nothing_on_them(spot_checks, successor):
    world = failed_alone(spot_checks, True, successor)
    last = RunLog(world.store).state.step
    others = world.launch(1, joining=True)
    for step in 30, 25:  # The first rewind is too short.
        world.finish(4 * TIMEOUT)
        ((kind, text),) = errors(others)
        assert kind is Diverged and "Step 26 was redone" in text
        assert RunLog(world.store).state.step == last
        assert RunLog(world.store).append(Rewound(step, settles=True, reopens_voids=False))
        last = step
        others = [Host(world, address=others[0].address, joining=True)] if step == 30 else []
    world.launch(1, joining=True)
    assert world.run(10 * TIMEOUT, lambda: world.promises.step > 200)
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps


@pytest.mark.parametrize("spot_checks", [0, 0.01])
@pytest.mark.parametrize("is_amended", [False, True])
def test_sound_steps_are_rechecked_once_and_kept(spot_checks, is_amended):
    world = failed_alone(spot_checks, False)
    if is_amended:
        amend(world, 0)
    for _ in range(2):
        world.launch(1, joining=True)
        world.run(2 * TIMEOUT)
    assert sum(each.cause.startswith("to recheck") for each in world.promises.generations) == 1
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.faults


@pytest.mark.slow
@pytest.mark.parametrize("spoils", [False, True])
def test_with_no_spot_checks_a_barred_machines_steps_go_only_if_they_differ(spoils):
    world = World(0, ENDLESS, Checkpoints(every=10), Cluster(spot_checks=0))
    world.launch(4, joining=True)
    run_to(world, 20)
    err_unseen(world, bad := members(world)[0], 25 if spoils else ENDLESS)
    run_to(world, 27)
    bad.terminate()
    run_to(world, 100)
    again = Host(world, address=bad.address, joining=True)
    again.illness, world.wrong[bad.address] = ILLNESS, 0
    world.run(6 * TIMEOUT)
    assert world.promises.barred == {bad.address} and not world.promises.wrong_steps
    assert [fault.kept for fault in world.promises.faults if fault.checkpoints] == [25] * spoils
    assert goes_on_undisturbed(world, TIMEOUT)


@pytest.mark.parametrize("is_amended", [False, True])
@pytest.mark.parametrize("spot_checks", [0, 0.01])
def test_a_recheck_begins_before_the_first_step_that_is_not_cleared(is_amended, spot_checks):
    def err_once(ranks, step):
        if (ranks.plan.generation, step) == (1, 15):
            ranks.blocks = {id: value ^ 4 for id, value in ranks.blocks.items()}
            ranks.erred[step] = None

    world = World(0, ENDLESS, Checkpoints(every=10), Cluster(spot_checks=spot_checks))
    world.sweep = 500 if spot_checks else 0
    world.sabotage = err_once
    world.excuses.add(Diverged)
    world.launch(1, joining=True)
    run_to(world, 30)
    if is_amended:
        amend(world)
    run_to(world, 200)
    started_again(world, list(world.listening))
    world.finish()
    (sound,) = world.launch(1, joining=True)
    world.finish(4 * TIMEOUT)
    assert "Step 15 was redone" in sound.result.text


@pytest.mark.parametrize("end", [Host.terminate, Host.kill])
def test_a_long_recheck_outlasts_preemptions_and_leaves_no_files(end):
    world = World(0, ENDLESS, Checkpoints(every=20), Cluster(spot_checks=0))
    world.excuses.add(Diverged)
    first = Host(world, joining=True, until=300)
    world.finish()
    Host(world, joining=True, until=400)
    world.finish()
    Host(world, address=first.address, joining=True).illness = ILLNESS
    world.finish()
    for _ in range(15):
        host = Host(world, joining=True)
        assert world.run(3 * TIMEOUT, partial(getattr, host, "ranks"))
        world.run(12)
        end(host)
        world.finish()
    assert world.promises.step > 440 and not world.promises.faults
    rechecks = {g.number for g in world.promises.generations if g.cause.startswith("to recheck")}
    assert len(rechecks) > 2
    assert not any(folder.generation in rechecks for folder in list_folders(world.store))


@pytest.fixture
def upgraded(monkeypatch):
    def next_generation(*arguments):  # The first is as release 0.3.0 logged it.
        plan, entry = real(*arguments)
        return plan, replace(entry, workers=()) if entry.number == 1 else entry

    real = gatherer.next_generation
    monkeypatch.setattr(gatherer, "next_generation", next_generation)


@pytest.mark.usefixtures("upgraded")
def test_steps_with_no_spot_checks_are_rechecked_if_the_log_names_no_machine():
    world = failed_alone(0, spoils=True, successor=True)
    (sound,) = world.launch(1, joining=True)
    world.finish(4 * TIMEOUT)
    assert "Step 26 was redone" in sound.result.text


@pytest.mark.slow
@pytest.mark.usefixtures("upgraded")
def test_and_when_a_spot_check_bars_a_machine_that_may_have_computed_them():
    world, bad = spoiled_with_no_spot_checks(4)
    world.settings = replace(world.settings, cluster=Cluster())
    world.sweep = SWEEP
    started_again(world, [])
    run_to(world, 160)
    assert caught(world, world.listening[bad]).kept > 100
    world.run(10 * TIMEOUT)
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps


@pytest.mark.parametrize("spoils", [False, True])
def test_a_finished_run_is_rechecked_before_hosts_call_it_finished(spoils):
    world = World(0, 40, Checkpoints(every=10), Cluster(spot_checks=0))
    err_unseen(world, bad := Host(world, joining=True), 25 if spoils else ENDLESS)
    world.finish()
    log, suspect = RunLog(world.store), Suspect("again", bad.address, confirmed=False)
    assert log.append(entry_for(suspect, log.state.generation, "It failed.", log.state))
    hosts = world.launch(3, joining=True)
    world.finish(10 * TIMEOUT)
    assert {host.result.reason for host in hosts} == {"finished"}
    assert not world.promises.wrong_steps and not unproven_steps(RunLog(world.store).state)


def spoiled_with_no_spot_checks(hosts):
    """The first host has got step 26 and a few more wrong, and is sound again."""
    world = World(0, ENDLESS, Checkpoints(every=10, keep=50), Cluster(spot_checks=0))
    err_unseen(world, world.launch(hosts, joining=True)[0], 25)
    run_to(world, 28)
    world.sabotage = lambda ranks, step: False
    run_to(world, 60)
    return world, world.hosts[0].address


@pytest.mark.usefixtures("upgraded")
def test_and_also_if_that_machine_has_saved_since():
    world, bad = spoiled_with_no_spot_checks(1)
    started_again(world, [])
    run_to(world, 100)
    started_again(world, [bad])
    world.finish()
    (sound,) = world.launch(1, joining=True)
    world.finish(4 * TIMEOUT)
    assert "Step 26 was redone" in sound.result.text


def test_a_bar_leaves_the_steps_from_before_the_spot_checks_to_be_rechecked():
    world, bad = spoiled_with_no_spot_checks(4)
    world.settings = replace(world.settings, cluster=Cluster())
    world.sweep = SWEEP
    started_again(world, [])
    run_to(world, 120)
    started_again(world, [bad])
    world.wrong[bad] = 0
    world.run(6 * TIMEOUT)
    assert world.promises.barred == {bad} and not world.promises.wrong_steps
    assert goes_on_undisturbed(world, TIMEOUT)


@pytest.mark.slow
def test_a_host_that_passes_its_retry_and_errs_is_barred_and_ends_no_job():
    world = failed_alone(0.01, spoils=False)
    world.settings = replace(world.settings, cluster=Cluster(min_hosts=3))
    bad = Host(world, address=world.hosts[0].address, joining=True)
    world.wrong[bad.address] = SWEEP  # in no kind of piece
    world.launch(3, joining=True)
    world.run(4 * TIMEOUT)
    assert world.promises.barred == {bad.address} and bad.name not in last_hosts(world)
    assert all(fault.kept >= 39 for fault in world.promises.faults)  # Its own steps were sound.
    assert goes_on_undisturbed(world, 10 * TIMEOUT) and not world.promises.wrong_steps


def test_a_spot_check_in_a_recheck_voids_no_step_of_other_hosts():
    world = failed_alone(0.01, spoils=False, successor=True)
    world.launch(3, joining=True)
    assert world.run(2 * TIMEOUT, lambda: "to recheck" in world.promises.generations[-1].cause)
    state = RunLog(world.store).state
    host = state.current.hosts[0]
    finding = Finding(state.generation, 25, (Suspect(host.name, host.hostname, True),), "")
    assert void_for_finding(finding, state).step == state.step == 200


@pytest.mark.usefixtures("upgraded")
def test_steps_with_no_machine_are_rechecked_only_once():
    world = failed_alone(0, spoils=False, successor=True)
    world.launch(1, joining=True)
    world.run(4 * TIMEOUT)
    Host(world, joining=True).illness = ILLNESS
    world.run(2 * TIMEOUT)
    assert sum("to recheck" in each.cause for each in world.promises.generations) == 1


@pytest.mark.parametrize("isa", [None, "avx2"])
@pytest.mark.parametrize("hosts", [1, 3])
def test_no_job_ends_on_its_wrong_steps_though_other_kernels_have_trained_since(isa, hosts):
    world = World(0, ENDLESS, Checkpoints(every=10, keep=50), Cluster(spot_checks=0.01))
    layout = {"isa": None}
    world.place, world.sweep = lambda hosts, resizing: (dict(layout), (1,) * len(hosts)), SWEEP
    (host,) = world.launch(1, joining=True)
    err_unseen(world, host, 25)
    run_to(world, 37)
    host.terminate()
    world.finish()
    layout["isa"] = isa
    Host(world, joining=True, until=200)
    world.finish()
    Host(world, address=host.address, joining=True).illness = ILLNESS
    world.finish()
    sound = [Host(world, joining=True, until=300) for _ in range(hosts)]
    world.finish(20 * TIMEOUT)
    if hosts == 1:
        assert "Step 26 was redone" in sound[0].result.text and world.promises.step == 200
    else:
        assert not world.promises.wrong_steps and RunLog(world.store).state.saved == 300
