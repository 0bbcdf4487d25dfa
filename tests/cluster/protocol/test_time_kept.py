"""The leader's account of a run's time, against what its hosts' seconds really yielded."""

from collections import deque

import pytest

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.commit_tracker import CommitTracker, History
from samebits.cluster.protocol.time_kept import TimeKept
from samebits.config import Checkpoints
from samebits.results.record import StepRecord
from samebits.results.times import Times
from samebits.store import Steps
from tests.cluster.protocol.test_spot_fleet import fleet, reach
from tests.cluster.simulation.world import Host


@pytest.mark.parametrize(
    ("first_step", "expected"),
    [
        (25, Times(kept=110, waiting=8, starting=18)),
        (8, Times(kept=110, waiting=8, starting=1)),
        (2, Times(kept=110, waiting=3)),
    ],
)
def test_a_first_step_is_worth_a_calm_one_on_as_many_hosts(first_step, expected):
    account = TimeKept(Times(kept=100, waiting=8), hosts=4, calm_costs=deque([40.0]))
    account.on_ready(3)
    account.on_step(first_step, stalled=0, is_scored=False)
    assert account.times == expected


def test_passes_during_the_load_are_counted_once():
    plan = fleet(1).leader.ranks.plan
    history = History({}, [], times=Times(kept=100), calm_costs=deque([60.0]))
    tracker = CommitTracker(plan, history, now=0)
    step = m.Stepped(plan.generation, StepRecord(1, 1.0, 1.0, 1, 9.0, ""), bytes(64))
    for now, report in (15, m.Ready(plan.generation)), (16, step):
        for host in plan.workers:
            tracker.add(host, report, now)
    assert tracker.time_kept.times == Times(kept=110, starting=6)


def test_a_held_out_pass_after_a_restart_is_no_loss():
    account = TimeKept(Times(kept=100), hosts=4, calm_costs=deque([40.0]))
    account.on_step(50, stalled=0, is_scored=True)
    assert account.times == Times(kept=150)


def test_hosts_that_wait_to_join_cost_their_share():
    world = fleet(10, checkpoint=Checkpoints(every=5))
    world.write_seconds = 45
    reach(world, 5)
    Host(world), Host(world)
    reach(world, 7)
    last = [entry for entry in world.promises.entries if isinstance(entry, Steps)][-1]
    assert last.records[-1].times.waiting == pytest.approx(2 * 10 * 2 / 8, rel=0.02)
