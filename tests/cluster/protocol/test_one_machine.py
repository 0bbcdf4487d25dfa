"""The hosts of one machine may share a fault, so together they are only one witness."""

import pytest
from msgspec.structs import replace

from samebits.api.reference import _require_trusted
from samebits.cluster.protocol import leader
from samebits.config import Checkpoints
from samebits.errors import Diverged
from samebits.store import RunLog
from tests.cluster.protocol.test_after_a_void import kill_all
from tests.cluster.protocol.test_search import on_machine, spoiled_alone_and_doubted_by_a_newcomer
from tests.cluster.protocol.test_voiding import run_to
from tests.cluster.protocol.test_wrong_hosts import caught, checked
from tests.cluster.simulation.scenes import TIMEOUT, errors, members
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A doubt counts hosts.")
def test_they_do_not_lift_a_doubt_between_two_machines():
    world = checked(2, seconds=2, checkpoint=Checkpoints(every=1000))
    world.excuses.add(Diverged)
    bad = members(world)[0]
    assert caught(world, bad).kept == 0
    world.finish(TIMEOUT)
    del world.wrong[bad.address]
    three_bad_hosts(world, bad.address)
    world.run(4 * TIMEOUT)
    assert not world.promises.wrong_steps


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Only a leader compares.")
def test_the_reference_does_not_train_on_while_a_search_is_open():
    state = RunLog(spoiled_alone_and_doubted_by_a_newcomer().store).state
    with pytest.raises(Diverged):
        _require_trusted(state)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Unknown cores count as the same.")
def test_steps_on_cores_that_no_entry_names_are_not_cleared_by_later_sweeps(monkeypatch):
    def as_release_3_wrote_it(*arguments):
        plan, entry = real(*arguments)
        return plan, replace(entry, cores={})

    real = leader.next_generation
    with monkeypatch.context() as patch:
        patch.setattr(leader, "next_generation", as_release_3_wrote_it)
        world = checked(3, seconds=2, checkpoint=Checkpoints(every=1))
        kill_all(world)
    state = RunLog(world.store).state
    assert not state.checks.is_checked(state.saved)
    for host in list(world.hosts):
        Host(world, address=host.address, joining=True)
    world.run(4 * TIMEOUT)
    assert not RunLog(world.store).state.checks.is_checked(state.saved)
