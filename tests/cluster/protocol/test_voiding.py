"""How far a void goes back, and what becomes of a barred machine, on a simulated clock."""

import pytest

from samebits.cluster.protocol.plans import Peer
from samebits.config import Checkpoints, Cluster
from samebits.errors import Diverged
from samebits.store.log.run_log import RunLog
from tests.cluster.protocol.test_wrong_hosts import SWEEP, caught, checked, notices, readmit
from tests.cluster.simulation.scenes import (
    ENDLESS,
    TIMEOUT,
    errors,
    goes_on_undisturbed,
    members,
    pick,
    recovery_time,
)
from tests.cluster.simulation.world import Host, World


def run_to(world, step):
    assert world.run(100 * TIMEOUT, lambda: world.promises.step >= step)


def replace_with_a_bad_host(world):
    """Its first redone step differs, before any spot check can name it."""
    members(world)[0].kill()
    bad = Host(world, joining=True)
    world.wrong[bad.address] = 0
    world.run(4 * TIMEOUT)
    return bad


def test_a_second_bad_host_is_named_and_costs_no_cleared_step():
    world = checked(5, checkpoint=Checkpoints(every=20, keep_every=20))
    run_to(world, 150)
    first, second = members(world)[:2]
    fault = caught(world, first)
    assert fault.kept % 20
    world.wrong[second.address] = 0
    world.run(10 * TIMEOUT)
    assert [each.kept for each in world.promises.faults] == [fault.kept] * 2
    assert world.promises.barred == {first.address, second.address}
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps
    assert not RunLog(world.store).state.checks.unchecked(0, 150)


def spoiled_by_luck(steps=ENDLESS):
    """A barred host's wrong step 43 is still in the log, and its redo has just differed."""

    def flip_a_bit(ranks, step):
        if (ranks.host, ranks.plan.generation, step) == (bad, 1, 43):
            ranks.blocks[ranks.index] ^= 1
            ranks.erred[step] = None  # in no kind of piece
        return False

    world = checked(5, steps, checkpoint=Checkpoints(every=20))
    bad, world.sabotage = pick(world, "member"), flip_a_bit
    world.wrong |= {"nowhere": 0, bad.address: None}
    run_to(world, 56)
    assert caught(world, bad).kept > 43
    assert world.run(TIMEOUT, lambda: "Step 43 was redone" in notices(world.leader))
    return world, [host for host in members(world) if host is not bad]


def test_a_preemption_does_not_end_the_search_for_the_first_wrong_step():
    world, others = spoiled_by_luck()
    others[0].kill()
    world.run(3 * TIMEOUT)
    assert [fault.kept for fault in world.promises.faults[1:]] == [42]
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps


def test_a_host_can_leave_while_a_second_try_is_being_checked():
    world, others = spoiled_by_luck()
    others[0].terminate()
    assert world.run(2, lambda: not others[0].alive) and others[0].result.reason == "stopped"
    world.run(3 * TIMEOUT)
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps


def test_a_redo_that_differs_voids_no_step_from_before_the_spot_checks():
    world = World(0, ENDLESS, Checkpoints(every=50), Cluster(spot_checks=0))
    world.launch(1, until=100)
    world.finish()
    world.settings = World(checkpoint=Checkpoints(every=50), cluster=Cluster(min_hosts=3)).settings
    world.sweep = SWEEP
    world.launch(3, joining=True)
    run_to(world, 105)
    bad = replace_with_a_bad_host(world)
    assert world.promises.barred == {bad.address}
    assert [fault.kept for fault in world.promises.faults] == [105]


def test_a_redo_that_differs_near_one_hosts_last_step_does_not_end_the_job():
    world = checked(3, checkpoint=Checkpoints(every=50), cluster=Cluster(min_hosts=3))
    Host(world, joining=True, until=90)
    run_to(world, 55)
    bad = replace_with_a_bad_host(world)
    assert world.promises.barred == {bad.address} and not world.promises.wrong_steps


def test_each_machine_that_is_away_has_a_checkpoint_to_go_back_to():
    world = checked(5, checkpoint=Checkpoints(every=5, keep=2, keep_every=0))
    away = members(world)[:2]
    for host, step in zip(away, (60, 120), strict=True):
        run_to(world, step)
        host.terminate()
    run_to(world, 200)
    for host in reversed(away):
        world.launch(joining=True)
        fault = caught(world, Host(world, address=host.address, joining=True))
        recovery_time(world)
        assert world.promises.generations[-1].checkpoint.step > fault.kept - 2 * SWEEP


def test_a_barred_host_that_was_started_again_ends_when_the_job_fails():
    world = checked(3)
    world.excuses.add(Diverged)
    caught(world, bad := pick(world, "member"))
    recovery_time(world)
    bad.kill()
    again = Host(world, address=bad.address, joining=True)
    world.run(TIMEOUT)
    caught(world, world.leader)
    world.finish(2 * TIMEOUT)
    assert errors([again]) == errors([world.leader])
    late = Host(world, address=bad.address, joining=True)  # The job may be starting again.
    world.run(3 * TIMEOUT)
    assert late.alive


@pytest.mark.slow
def test_an_old_fault_is_traced_back_though_every_step_has_a_checkpoint():
    def flip_a_bit(ranks, step):
        if (ranks.host, ranks.plan.generation) == (bad, 1) and step > 42:
            ranks.blocks = {id: value ^ 1 for id, value in ranks.blocks.items()}
            ranks.erred[step] = None  # in no kind of piece
        return False

    world = checked(checkpoint=Checkpoints(every=1, keep=300))
    bad, world.sabotage = pick(world, "member"), flip_a_bit
    world.wrong |= {"nowhere": 0, bad.address: None}
    run_to(world, 150)
    assert caught(world, bad).kept > 130
    world.run(10 * TIMEOUT)
    assert not world.promises.wrong_steps and len(world.promises.faults) < 9


def test_a_bad_newcomer_casts_no_doubt_on_the_checkpoint_that_it_joined_at():
    world = checked(3, checkpoint=Checkpoints(every=50), seconds=30)
    caught(world, Host(world, joining=True))
    world.run(3 * TIMEOUT)
    assert len(world.promises.faults) == 1


def test_a_readmitted_machine_answers_for_no_step_of_its_absence():
    world = checked()
    caught(world, bad := pick(world, "member"))
    run_to(world, 150)
    readmit(world, bad)
    assert caught(world, bad).kept >= 150 and not world.promises.wrong_steps


@pytest.mark.parametrize("both_leave", [False, True])
def test_a_host_does_not_clear_the_last_steps_of_its_neighbour(both_leave):
    def on_shared_machine(address):
        me = Peer(f"h{len(world.hosts):03d}", address, (1,), hostname="shared")
        return Host(world, address=address, joining=True, me=me)

    world = checked(2)
    leaving, neighbour = on_shared_machine("socket-0"), on_shared_machine("socket-1")
    run_to(world, 80)
    for host in (leaving, neighbour)[: 1 + both_leave]:
        host.terminate()
    world.run(TIMEOUT)
    left = world.promises.generations[-1].checkpoint.step
    if both_leave:
        on_shared_machine("socket-1")
    world.run(3 * TIMEOUT)
    checks = RunLog(world.store).state.checks
    assert checks.cleared > left + 50 and not checks.is_checked(left)
    assert checks.is_checked(left + 1) and checks.is_checked(left - 2 * SWEEP)
