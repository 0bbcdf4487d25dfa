"""A wrong result that names no machine counts against all that had a part in it."""

import pytest

from samebits.config import Checkpoints
from samebits.errors import Diverged, NonFinite
from samebits.store.log.entries import Rewound
from samebits.store.log.run_log import RunLog
from samebits.trust.unproven import why_unproven
from tests.cluster.protocol.test_after_a_void import kill_all
from tests.cluster.protocol.test_search import err_unseen, on_machine, stopped_by_a_bar
from tests.cluster.protocol.test_voiding import run_to
from tests.cluster.protocol.test_wrong_hosts import SWEEP, caught, checked, notices, readmit
from tests.cluster.simulation.scenes import ENDLESS, TIMEOUT, goes_on_undisturbed, members
from tests.cluster.simulation.world import Host, World


def state_of(world):
    return RunLog(world.store).state


def passes(world):
    state = state_of(world)
    return not why_unproven(state, state.step)


def wrong_steps_that_pass(world):
    state = state_of(world)
    return [step for step in world.promises.wrong_steps[:1] if not why_unproven(state, step)]


def spoil_a_recheck():
    world, _ = stopped_by_a_bar()
    bad = world.launch(4, joining=True)[-1]
    err_unseen(world, bad, 0)
    assert world.run(4 * TIMEOUT, lambda: "was redone" in notices(bad))
    bad.kill()
    return world, bad


def make_a_recheck_not_finite():
    def overflow(ranks, step):
        if ranks.host is bad:
            ranks.trouble("error", f"The loss of step {step} is not finite.", NonFinite.exit_code)
        return ranks.host is bad

    world, _ = stopped_by_a_bar()
    generations = len(world.promises.generations)
    bad, world.sabotage = world.launch(4, joining=True)[-1], overflow
    assert world.run(4 * TIMEOUT, lambda: len(world.promises.generations) > generations + 1)
    bad.kill()
    return world, bad


def commit_a_wrong_step():
    world = checked(checkpoint=Checkpoints(every=50, keep=50))
    err_unseen(world, bad := members(world)[0], 165)
    run_to(world, 170)
    bad.kill()
    assert world.run(4 * TIMEOUT, lambda: world.promises.faults)
    return world, bad


def after_others_trained_on(evidence):
    world, bad = evidence()
    run_to(world, world.promises.step + 5 * SWEEP)
    assert passes(world) and not world.promises.wrong_steps
    assert bad.address not in world.promises.barred
    return world, bad.address


evidences = pytest.mark.parametrize(
    "evidence", [spoil_a_recheck, make_a_recheck_not_finite, commit_a_wrong_step]
)


@evidences
def test_none_of_its_wrong_steps_ever_passes_though_spot_checks_clear_them(evidence):
    world, address = after_others_trained_on(evidence)
    err_unseen(world, Host(world, address=address, joining=True), 0)
    wrong = set()
    for _ in range(100):
        world.run(0.5)
        wrong.update(world.promises.wrong_steps)
        assert not wrong_steps_that_pass(world)
    assert len(wrong) > SWEEP
    assert address in world.promises.barred and not world.promises.wrong_steps


@evidences
def test_its_new_steps_are_rechecked_when_it_has_left(evidence):
    world, address = after_others_trained_on(evidence)
    err_unseen(world, back := Host(world, address=address, joining=True), 0)
    assert world.run(20 * TIMEOUT, lambda: world.promises.wrong_steps)
    assert not wrong_steps_that_pass(world)
    back.terminate()  # Its steps are saved, so that training would not redo them.
    world.run(4 * TIMEOUT)
    assert passes(world) and not world.promises.wrong_steps


def test_hosts_recheck_such_steps_before_they_say_that_they_are_done():
    world, address = after_others_trained_on(spoil_a_recheck)
    for host in list(world.listening.values()):
        host.terminate()
    world.finish()
    until = state_of(world).step + SWEEP // 2
    hosts = [Host(world, address=each, joining=True, until=until) for each in (address, "a", "b")]
    err_unseen(world, hosts[0], 0)
    world.finish(10 * TIMEOUT)
    assert address in world.promises.barred and hosts[1].result.saved == until
    assert passes(world) and not world.promises.wrong_steps


def test_a_recheck_lifts_the_doubt_from_a_machine_that_errs_no_more():
    world, address = after_others_trained_on(spoil_a_recheck)
    generations = len(world.promises.generations)
    Host(world, address=address, joining=True)
    assert world.run(20 * TIMEOUT, lambda: max(world.promises.logged)[0] > generations)
    assert not passes(world)
    world.run(3 * TIMEOUT)
    assert not state_of(world).rechecks.doubts
    assert goes_on_undisturbed(world, TIMEOUT) and passes(world)


@pytest.mark.slow
def test_it_does_not_train_alone_until_it_is_readmitted():
    world, address = after_others_trained_on(spoil_a_recheck)
    kill_all(world)
    generations, alone = len(world.promises.generations), Host(world, address=address, joining=True)
    world.run(4 * TIMEOUT)
    assert len(world.promises.generations) == generations and "readmit" in notices(alone)
    readmit(world, alone)
    world.run(4 * TIMEOUT)
    assert goes_on_undisturbed(world, TIMEOUT) and not passes(world)
    Host(world, joining=True)
    assert world.run(20 * TIMEOUT, lambda: passes(world))
    run_to(world, world.promises.step + 30)
    assert goes_on_undisturbed(world, TIMEOUT) and passes(world)


def test_a_bar_of_one_of_the_machines_lifts_the_doubt_from_the_others():
    world, bad = spoil_a_recheck()
    step = state_of(world).step
    assert world.run(4 * TIMEOUT, lambda: max(world.promises.digests) > step)
    assert not passes(world)
    caught(world, Host(world, address=bad.address, joining=True))
    assert not state_of(world).rechecks.doubted
    assert not state_of(world).rechecks.owed_by({x.address for x in world.hosts} - {bad.address})


def test_a_rewind_of_an_undecided_step_leaves_both_sides_in_doubt():
    world = checked(1, checkpoint=Checkpoints(every=50))
    run_to(world, 170)
    kill_all(world)
    err_unseen(world, Host(world, joining=True), 0)
    world.finish(10 * TIMEOUT)
    assert RunLog(world.store).append(Rewound(150, settles=True, reopens_voids=False))
    assert state_of(world).rechecks.doubted == {host.address for host in world.hosts}


def test_a_barred_machines_cleared_steps_are_unproven_until_another_has_rechecked():
    world = World(0, ENDLESS, checkpoint=Checkpoints(every=10, keep=50))
    world.sweep = SWEEP
    bad, *_ = [on_machine(world, f"only/{part}") for part in range(3)]
    world.wrong["only/0"] = 0
    err_unseen(world, bad, 25)
    run_to(world, 80)
    caught(world, bad)
    world.run(2 * TIMEOUT)
    assert 30 in world.promises.wrong_steps and not wrong_steps_that_pass(world)
    world.launch(2, joining=True)
    world.run(4 * TIMEOUT)
    assert passes(world) and not world.promises.wrong_steps


def test_a_job_ends_and_voids_nothing_if_every_jury_has_its_own_result():
    def err_in_the_first_place(ranks, step):
        if ranks.index == 0:
            ranks.blocks = {id: x ^ ranks.plan.generation for id, x in ranks.blocks.items()}
            ranks.erred[step] = 0

    world, _ = stopped_by_a_bar()
    world.sabotage = err_in_the_first_place
    hosts = world.launch(3, joining=True)
    world.excuses.add(Diverged)
    world.finish(10 * TIMEOUT)
    assert "several results" in hosts[0].result.text and not world.promises.faults[1:]


def test_a_machine_in_doubt_trains_where_a_third_host_can_name_it():
    def place(hosts, resize):
        most = len(hosts) if resize and resize.on_every_host else 2
        return {}, tuple(int(index < most) for index in reversed(range(len(hosts))))

    world, address = after_others_trained_on(spoil_a_recheck)
    kill_all(world)
    world.place, generations = place, world.promises.generations
    world.launch(3, joining=True)
    run_to(world, world.promises.step + 5)
    assert len(generations[-1].workers) == 2
    Host(world, address=address, joining=True)
    assert world.run(20 * TIMEOUT, lambda: address in generations[-1].workers)
    assert len(generations[-1].workers) == 4


def test_a_machine_that_errs_again_after_its_doubt_is_lifted_is_not_noticed():
    """It is a known issue: only spot checks watch it then, as they do any machine."""
    world, address = after_others_trained_on(spoil_a_recheck)
    host = Host(world, address=address, joining=True)
    assert world.run(20 * TIMEOUT, lambda: not state_of(world).rechecks.doubts)
    err_unseen(world, host, world.promises.step)
    assert world.run(20 * TIMEOUT, lambda: wrong_steps_that_pass(world))
    assert address not in world.promises.barred
