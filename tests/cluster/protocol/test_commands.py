"""`prune` and `readmit` cost a live job no step, and a fence behind them still stops its leader."""

from collections import Counter

import pytest

from samebits.cluster.protocol import requests
from samebits.cluster.protocol.log_writer import LogWriter
from samebits.cluster.protocol.terms import PROTOCOL
from samebits.config import Checkpoints
from samebits.history.prune import prune
from samebits.history.readmit import readmit
from samebits.history.rewind import rewind
from samebits.store.log import parts, rules
from samebits.store.log.entries import Ended, Generation, Retired, Rewound, Saved, Steps
from samebits.store.log.lease import Lease, read_lease, write_lease
from samebits.store.log.run_log import RunLog
from tests.cluster.protocol.test_wrong_hosts import caught, checked
from tests.cluster.simulation import commands, schedules
from tests.cluster.simulation.commands import command
from tests.cluster.simulation.promises import Broken
from tests.cluster.simulation.scenes import (
    TIMEOUT,
    goes_on_undisturbed,
    last_hosts,
    pick,
    recovery_time,
    training,
)

SCHEDULES, CHUNK = 300, 100
OFTEN = Checkpoints(every=3, keep=3)


def before_the_leader_writes(world, kind, act):
    """Runs the job up to its next entry of `kind`, and does `act` just before that is sent."""
    client, met = world.leader.store_client, []
    perform = client.perform

    def forestall(request):
        if not met and isinstance(request, requests.Append) and isinstance(request.entry, kind):
            met.append(request.entry)
            act(request.entry)
        return perform(request)

    client.perform = forestall
    assert world.run(4 * TIMEOUT, lambda: met)


def retire(world, *checkpoints):
    assert RunLog(world.store).append(Retired(checkpoints))


@pytest.mark.slow
@pytest.mark.parametrize("answers", ["arrive", "are lost"])
@pytest.mark.parametrize("kind", [Steps, Saved, Retired])
def test_a_prune_in_any_slot_of_a_generation_disturbs_nothing(kind, answers):
    """While answers are lost at random, only the mean rate is sure to be over a step a second."""

    def steps_after_prunes(seed):
        world = training(3, seed, checkpoint=OFTEN)
        reliable = world.leader.store_client.perform
        if answers == "are lost":
            lose_answers_to_appends(world)
        for _ in range(3):  # The oldest is the one that the leader is about to retire itself.
            world.run(3)
            before_the_leader_writes(world, kind, lambda _: retire(world, world.promises.kept[0]))
        before = world.promises.step
        world.run(TIMEOUT)
        steps = world.promises.step - before
        assert len(world.promises.generations) == 1 and len(world.promises.kept) in (3, 4)
        world.leader.store_client.perform = reliable
        assert goes_on_undisturbed(world, TIMEOUT)
        return steps

    steps = [steps_after_prunes(seed) for seed in range(6)]
    assert min(steps) > (TIMEOUT if answers == "arrive" else 0)
    assert sum(steps) > len(steps) * TIMEOUT


def lose_answers_to_appends(world):
    """Only to those, since the leader's ranks share its mount, and a failed save is a fault."""
    client = world.leader.store_client
    perform = client.perform

    def forgetful(request):
        if isinstance(request, requests.Append):
            world.store_faults[None, "forgetful"] = 1
        reply = perform(request)
        world.store_faults.clear()
        return reply

    client.perform = forgetful


def test_a_prune_just_before_the_end_leaves_the_run_finished():
    world = training(3, steps=30, checkpoint=OFTEN)
    before_the_leader_writes(world, Ended, lambda _: retire(world, world.promises.kept[0]))
    world.finish()
    assert world.promises.entries[-1] == Ended(1, "finished")


@pytest.mark.parametrize("distance", [0, 0.3])
def test_a_readmitted_host_joins_with_a_save(distance):
    world = checked(checkpoint=Checkpoints(every=50))
    caught(world, bad := pick(world, "member"))
    world.wrong[bad.address] = None
    world.run(3 * TIMEOUT)
    redone, leader, generations = world.promises.redone, world.leader, world.promises.generations
    command(world, readmit, [bad.address], distance)
    assert world.run(2 * TIMEOUT, lambda: len(last_hosts(world)) == 4)
    assert goes_on_undisturbed(world, TIMEOUT) and world.promises.redone == redone
    assert len(generations) == 4 and "joined" in generations[-1].cause and world.leader is leader


@pytest.mark.slow
def test_a_distant_prune_borrows_the_lease_and_hands_it_back():
    world = training(3, checkpoint=Checkpoints(every=50, keep_every=4))
    holders, create = set(), world.promises.on_create
    world.promises.on_create = lambda name: (create(name), holders.add(read_lease(world.store)))
    assert command(world, prune, [4], distance=0.3) == 1
    assert any(lease.borrowed for lease in holders)
    assert read_lease(world.store).holder == world.leader.name
    assert goes_on_undisturbed(world, 2 * TIMEOUT) and len(world.promises.generations) == 1


def test_a_command_that_dies_with_the_lease_costs_no_step():
    world = training(3)
    write_lease(world.store, Lease(read_lease(world.store).number + 1, "c", protocol=PROTOCOL))
    assert goes_on_undisturbed(world, 3 * TIMEOUT)
    assert read_lease(world.store).holder == world.leader.name


def test_a_distant_rewind_still_ends_the_generation():
    world = training(3, checkpoint=Checkpoints(every=50, keep_every=4))
    assert command(world, rewind, 5, distance=0.3) == 4
    assert world.run(TIMEOUT, lambda: len(world.promises.generations) == 2)
    assert world.promises.generations[-1].checkpoint.step == 4


@pytest.mark.parametrize("lost", [False, True], ids=["answered", "answer lost"])
@pytest.mark.parametrize("fence", ["rewind", "generation", "end"])
def test_a_fence_behind_a_prune_stops_the_leader(fence, lost):
    world = training(3, checkpoint=OFTEN)
    client, leader = world.leader.store_client, world.leader.agent._election.leader

    def fence_off(entry):
        if lost:  # The leader's entry is stored, but it doesn't hear so, and sends it again.
            stored, view = client._log, dict(vars(client._log))
            assert stored.append(entry)
            vars(stored).update(view)
        retire(world, world.promises.kept[0])
        log = RunLog(world.store)
        hosts, latest = log.state.current.hosts, log.state.latest
        fences = {
            "rewind": Rewound(log.state.step),
            "generation": Generation(2, "another", hosts, latest),
            "end": Ended(1, "stopped"),
        }
        assert log.append(fences[fence]) and log.append(Retired(()))

    before_the_leader_writes(world, Steps, fence_off)
    written = len(world.promises.entries)
    assert world.run(2 * TIMEOUT, lambda: len(world.promises.entries) > written)
    assert "another wrote the log" in leader.resignation.cause
    assert isinstance(world.promises.entries[written], Generation)


def test_a_void_names_only_the_checkpoints_that_a_prune_has_left():
    world = checked(checkpoint=Checkpoints(every=1, keep=4))
    leader, pruned = world.leader, []

    def prune_one(void):
        pruned.append(next(c for c in world.promises.kept if c.step > void.step))
        retire(world, *pruned)

    world.wrong[pick(world, "member").address] = 0
    before_the_leader_writes(world, Rewound, prune_one)
    recovery_time(world)
    (fault,) = world.promises.faults
    assert (pruned[0].step, 1) not in fault.checkpoints and world.leader is leader


@pytest.mark.parametrize("left", [1, 0])
def test_a_prune_of_the_checkpoint_that_was_to_replace_a_damaged_one(left):
    world = training(3, checkpoint=Checkpoints(every=4, keep=3))
    world.run(TIMEOUT, lambda: world.promises.step > 16 and world.promises.step % 4 == 2)
    *older, last = world.promises.kept
    world.damage(last)
    schedules.kill_rank(world, world.leader)
    met = []
    while not any(entry.checkpoint != last for entry in met):

        def prune_it(entry):
            met.append(entry)
            if entry.checkpoint != last:
                retire(world, *older[left:])

        before_the_leader_writes(world, Generation, prune_it)
    recovery_time(world)
    assert world.promises.generations[-1].checkpoint == (older[0] if left else None)


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, SCHEDULES, CHUNK))
def test_the_promises_hold_and_training_goes_on_among_other_faults(first, monkeypatch):
    seen, propose = Counter(), LogWriter.propose

    def counting(self, entry, then, afresh):
        propose(self, entry, then, lambda: (seen.update([type(entry)]), afresh()))

    monkeypatch.setattr(LogWriter, "propose", counting)
    for seed in range(first, first + CHUNK):
        try:
            commands.run(commands.make_world(seed))
        except Exception as error:
            error.add_note(f"To see it again: python -m tests.cluster.simulation.commands {seed}")
            raise
    assert seen.keys() >= {Steps, Saved, Retired, Generation}


def pass_any_entry(patch):
    patch(RunLog, "pass_harmless", lambda self, head: bool(self.refresh()))
    patch(rules, "_require", lambda holds, problem: None)


def resign_at_any_entry(patch):
    patch(RunLog, "pass_harmless", lambda self, head: False)


def repeat_a_stale_entry(patch):
    propose = LogWriter.propose

    def stubborn(self, entry, then, afresh):
        propose(self, entry, then, lambda: stubborn(self, entry, then, afresh))

    patch(LogWriter, "propose", stubborn)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("plant", "finding"),
    [
        (pass_any_entry, "past a rewind|a replaced leader"),
        (resign_at_any_entry, "a prune lost a step"),
        (repeat_a_stale_entry, "only a kept checkpoint|must name what it voids"),
    ],
)
def test_a_planted_bug_is_found(plant, finding, monkeypatch):
    plant(monkeypatch.setattr)
    with pytest.raises((Broken, parts.Illegal), match=finding):
        for seed in range(SCHEDULES):
            commands.run(commands.make_world(seed))
