"""Random schedules of faults and commands for a fleet, and proof that they would find bugs."""

import pytest

from samebits.cluster.protocol import gatherer
from samebits.cluster.protocol.fleet import members
from samebits.cluster.protocol.fleet.tracker import FleetTracker
from samebits.fleet.table.table import FleetTable
from samebits.store.log import rules
from samebits.store.log.parts import Checkpoint
from tests.cluster.simulation import fleets
from tests.cluster.simulation.fleet_hosts import LEAVES, MANY_LEAVES
from tests.cluster.simulation.promises import Broken

SCHEDULES, CHUNK = 200, 25
CHUNKS = [(1, LEAVES, first) for first in range(0, SCHEDULES, CHUNK)]
CHUNKS += [(0, LEAVES, 0), (0, LEAVES, CHUNK), (1, MANY_LEAVES, 0)]


@pytest.mark.slow
@pytest.mark.parametrize(("delay", "leaves", "first"), CHUNKS)
@pytest.mark.parametrize("kind", fleets.KINDS)
def test_the_promises_hold_and_training_goes_on(kind, delay, leaves, first):
    for seed in range(first, first + CHUNK):
        try:
            fleets.run(kind, seed, delay, leaves)
        except Exception as error:
            words = f"'{kind}' {seed} {delay} {leaves}"
            error.add_note(f"To see it: python -m {fleets.__name__} {words}")
            raise


def test_a_seed_gives_one_history():
    first, again, other = ([*fleets.story(fleets.run("schedules", seed))] for seed in (5, 5, 6))
    assert first == again != other


def a_lost_host_is_forgotten_a_step_early(patch):
    """The table would fail on the rows of an unnamed host, before the log's check could."""

    def take_whole_step(table, names, now, real=FleetTable.take_whole_step):
        results = (each for x in table._leaves.tries.values() for each in x.results.values())
        return real(table, [*dict.fromkeys([*names, *(name for name, _ in results)])], now)

    patch(FleetTable, "take_whole_step", take_whole_step)
    patch(members, "NAMED_STEPS", 2)


def a_step_is_applied_before_its_commit(patch):
    take_step = FleetTracker.take_step

    def eager(tracker, names):
        take_step(tracker, names)
        if tracker.taken:
            record = tracker.taken.record
            tracker.table.on_committed(
                (*tracker.chain, Checkpoint(record.step, 1, record.digest, ""))
            )

    patch(FleetTracker, "take_step", eager)


def any_processes_are_kept(patch):
    def survivors(fleet, pongs, state):
        return [pong for pong in pongs if pong.fleet == fleet > 0]

    patch(gatherer, "survivors", survivors)
    patch(rules, "_require_same_fleet", lambda state, entry: None)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("bug", "kind", "problem"),
    [
        (a_lost_host_is_forgotten_a_step_early, "schedules", "lacks a host that sent frames"),
        (a_step_is_applied_before_its_commit, "schedules", "uncommitted step was applied"),
        (any_processes_are_kept, "amendments", "differs from the reference|outlived a rewind"),
    ],
)
def test_the_schedules_find_a_planted_bug(bug, kind, problem, monkeypatch):
    bug(monkeypatch.setattr)
    with pytest.raises(Broken, match=problem):
        for seed in range(SCHEDULES):
            fleets.run(kind, seed)
