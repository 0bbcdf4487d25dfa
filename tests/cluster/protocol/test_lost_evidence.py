"""A step that was not finite, a missed digest and a recheck's difference outlast their leader."""

import pytest

from samebits.config import Checkpoints
from samebits.errors import Diverged, NonFinite
from samebits.store.log.entries import Redone, Rewound
from samebits.store.log.run_log import RunLog
from samebits.trust.rechecks import Dispute
from samebits.trust.unproven import disputed_step
from tests.cluster.protocol.fleet import scenes as fleet
from tests.cluster.protocol.test_after_a_void import kill_all
from tests.cluster.protocol.test_doubts import passes, state_of
from tests.cluster.protocol.test_juries import misreading, preempted_at, start
from tests.cluster.simulation import chains
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.scenes import ENDLESS, TIMEOUT, members
from tests.cluster.simulation.world import World

moments = pytest.mark.parametrize("moment", [0.0, 0.002, 0.01, 0.05, 0.3])


def overflows_once(world, step, then):
    """On one host that doesn't lead. The list that it returns gets that host."""

    def sabotage(ranks, at):
        if hit := at == step and not found and ranks.host is not world.leader:
            found.append(ranks.host)
            ranks.trouble("error", "The loss is not finite.", NonFinite.exit_code)
            then()
        return hit

    found, world.sabotage = [], sabotage
    return found


def loses_its_leader(world, moment):
    return lambda: world.after(moment, world.leader.kill)


def disputes(world):
    entries = (each for each in world.promises.entries if isinstance(each, Redone))
    return [each.disputed for each in entries if each.disputed]


def assert_one_dispute_with(world, found, step):
    assert world.run(20 * TIMEOUT, lambda: found and world.promises.step > 130 and passes(world))
    (dispute,) = disputes(world)
    assert dispute.step == step and found[0].agent._context.setup.me.hostname in dispute.doubted
    assert not world.promises.faults


@moments
def test_a_new_step_that_was_not_finite(moment):
    start(world := misreading([]), "a b c d")
    assert_one_dispute_with(world, overflows_once(world, 53, loses_its_leader(world, moment)), 53)


@moments
@pytest.mark.parametrize("is_rewound", [False, True])
def test_a_redone_step_that_was_not_finite(is_rewound, moment):
    preempted_at(70, world := misreading([]), "good")
    if is_rewound:
        assert RunLog(world.store).append(Rewound(50, settles=True, reopens_voids=False))
    start(world, "a b c d")
    assert_one_dispute_with(world, overflows_once(world, 51, loses_its_leader(world, moment)), 51)


def test_that_is_logged_before_any_roll_call():
    preempted_at(70, world := misreading([]), "good")
    start(world, "a b c d")
    found = overflows_once(world, 60, lambda: None)
    assert world.run(TIMEOUT, lambda: found)
    next(host for host in members(world) if host not in found).pause(TIMEOUT / 2)
    world.run(TIMEOUT / 4)
    assert disputed_step(state_of(world)) == 60


@pytest.mark.parametrize("is_leader_lost", [False, True])
def test_a_step_that_an_amendment_has_made_finite_accuses_nobody(is_leader_lost):
    def mend():
        amend(world)
        if is_leader_lost:
            world.leader.kill()

    start(world := misreading([]), "a b c d")
    world.write_seconds = 0.001
    found = overflows_once(world, 53, lambda: world.after(0, mend))
    assert world.run(20 * TIMEOUT, lambda: found and world.promises.step > 130)
    assert not disputes(world)


@moments
def test_a_fleets_step_that_was_not_finite(moment):
    world = fleet.training(5)
    world.excuses.add(Diverged)
    step = world.promises.step + 3
    found = overflows_once(world, step, loses_its_leader(world, moment))
    assert world.run(8 * TIMEOUT, lambda: found and world.promises.step > step)
    assert found[0].address in state_of(world).rechecks.doubted


@moments
def test_a_load_of_lockstep_that_missed_its_digest(moment, monkeypatch):
    def read_part(store, part, blocks, real=chains.read_part):
        errs = part.is_increment and len(world.promises.generations) == 2
        if errs and not lost and store is not world.leader.store:
            lost.append(world.leader)
            world.after(moment, world.leader.kill)
        return {id: value ^ errs for id, value in real(store, part, blocks).items()}

    world, lost = chains.with_sums(World(0, ENDLESS, Checkpoints(seconds=1e6, keep_every=0))), []
    world.step_seconds, world.full_bytes = 2.0, 10**7
    world.launch(4, joining=True)
    assert world.run(TIMEOUT * 4, lambda: world.promises.step > 5)
    kill_all(world)
    monkeypatch.setattr(chains, "read_part", read_part)
    hosts, step = world.launch(4, joining=True), world.promises.step
    assert world.run(20 * TIMEOUT, lambda: world.promises.step > step + 50 and passes(world))
    (dispute,) = disputes(world)
    assert lost and {host.address for host in hosts} == set(dispute.doubted)
    assert not state_of(world).rechecks.missed_loads


def test_a_rechecks_difference_is_logged_while_its_jury_runs_on_for_spot_checks():
    def ruling_that_waits():
        leader = world.leader and world.leader.agent._election.leader
        tracker = leader and leader._monitor and leader._monitor.running and leader._monitor.tracker
        ruling = getattr(tracker, "ruling", None)
        return ruling if ruling and ruling.failure else None

    preempted_at(70, world := misreading([69], "bad"), "good")
    evidence = Dispute(state_of(world).step + 1, "It differed.", (), doubted=("good",))
    assert RunLog(world.store).append(Redone(disputed=evidence))
    hosts = start(world, "bad/0 bad/1 bad/2")
    assert world.run(8 * TIMEOUT, ruling_that_waits)
    world.run(0.1)
    assert ruling_that_waits() and disputed_step(state_of(world)) == 69
    world.finish()
    assert len(disputes(world)) == 2 and {x.result.exit_code for x in hosts} == {Diverged.exit_code}
