"""The leader's account of a run's time, against what its hosts' seconds really yielded."""

import math

import pytest

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.actions import Terminate
from samebits.cluster.protocol.commit_tracker import CommitTracker, History
from samebits.cluster.protocol.time_kept import RecentTimes, TimeKept
from samebits.config import Checkpoints, Train
from samebits.results.record import StepRecord
from samebits.results.times import Times
from samebits.store.log.entries import Steps
from tests.cluster.protocol.test_spot_fleet import fleet, reach
from tests.cluster.simulation.scenes import members
from tests.cluster.simulation.world import Host


def generation(before, hosts, recent, load, steps, compute=(), is_scored=False):
    account, now = TimeKept(before, hosts, recent, now=0), load
    account.on_ready(now)
    for seconds in steps:
        now += seconds
        account.on_step(StepRecord(1, 1.0, 1.0, 1, seconds, "", compute=compute), 0, is_scored, now)
    return account.times


def after_steps_of_ten_seconds(hosts, compute=()):
    generation(Times(), hosts, recent := RecentTimes(), 0, [10] * 5, compute)
    return recent


def last_times(world):
    return [e for e in world.promises.entries if isinstance(e, Steps)][-1].records[-1].times


@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        ([25], Times(kept=110, waiting=8, starting=18)),
        ([8], Times(kept=110, waiting=8, starting=1)),
        ([2, 10, 10, 10], Times(kept=140, waiting=3)),
        ([10, 16, 10, 10], Times(kept=140, waiting=8, starting=9)),
    ],
)
def test_each_step_after_a_restart_is_worth_a_usual_one(steps, expected):
    before = Times(kept=100, waiting=8)
    assert generation(before, 4, after_steps_of_ten_seconds(4), 3, steps) == expected


@pytest.mark.parametrize("count", [1, 4])
def test_earlier_steps_that_were_slower_make_up_for_no_loss(count):
    times = generation(Times(kept=100, waiting=8), 4, after_steps_of_ten_seconds(4), 0, [5] * count)
    assert times == Times(kept=100 + 5 * count, waiting=8)


def test_half_the_hosts_take_twice_as_long_only_to_compute():
    recent = after_steps_of_ten_seconds(4, compute=(6.0,) * 4)
    shares = generation(Times(kept=50), 2, recent, 0, [20]).shares()
    assert shares["kept"] == pytest.approx((4 * 50 + 2 * 16) / (4 * 50 + 2 * 20), abs=1e-4)


def test_a_second_weighs_as_much_as_the_hosts_that_were_up():
    before = generation(Times(), 1, recent := RecentTimes(), 0, [80])
    assert generation(before, 8, recent, 10, [10]) == Times(kept=66.667, starting=33.333)


def test_passes_during_the_load_are_counted_once():
    plan = fleet(1).leader.ranks.plan
    history = History({}, [], times=Times(kept=100), recent_times=after_steps_of_ten_seconds(6))
    tracker = CommitTracker(plan, history, now=0)
    step = m.Stepped(plan.generation, StepRecord(1, 1.0, 1.0, 1, 9.0, ""), bytes(64))
    for now, report in (15, m.Ready(plan.generation)), (16, step):
        for host in plan.workers:
            tracker.add(host, report, now)
    assert tracker.time_kept.times == Times(kept=110, starting=6)


@pytest.mark.parametrize(("steps", "amended", "left"), [(10, 10, 4 + 5 * 16), (10, 12, 4 + 7 * 16)])
def test_the_time_left_follows_the_ramp_and_the_amended_length(steps, amended, left):
    plan, train = fleet(1).leader.ranks.plan, Train(steps, 1024, leaf_rows=1, ramp=((5, 64),))
    tracker = CommitTracker(
        plan, History({}, [], steps=steps, train=train, amended_steps=amended), 0
    )
    step = m.Stepped(plan.generation, StepRecord(1, 1.0, 1.0, 1, 1.0, ""), bytes(64))
    for now, report in (0, m.Ready(plan.generation)), (1, step):
        for host in plan.workers:
            tracker.add(host, report, now)
    assert tracker.steps[0].times.left == left


def test_a_held_out_pass_after_a_restart_is_no_loss():
    times = generation(Times(kept=100), 4, after_steps_of_ten_seconds(4), 0, [50], is_scored=True)
    assert times == Times(kept=150)


def test_hosts_that_wait_to_join_cost_their_share():
    world = fleet(10, checkpoint=Checkpoints(every=5))
    world.write_seconds = 45
    reach(world, 5)
    Host(world), Host(world)
    reach(world, 7)
    assert last_times(world).shares()["waiting"] == pytest.approx(2 * 2 / (6 * 7 + 2 * 2), rel=0.02)


@pytest.mark.parametrize("by_the_cloud", [False, True])
def test_the_share_is_of_all_the_seconds_that_hosts_were_alive_through_a_notice(by_the_cloud):
    world = fleet(10, notice=600 if by_the_cloud else 120)
    began = world.now - last_times(world).kept
    lives = dict.fromkeys(world.hosts, (began, math.inf))
    for host in members(world)[:3]:
        host.told_to_leave = True
        host.deliver(Terminate(deadline=world.now + 120 if by_the_cloud else None))
        lives[host] = began, world.now + 120
    reach(world, 20)
    lives |= {Host(world): (world.now, math.inf) for _ in range(4)}
    reach(world, 30)
    alive = sum(min(end, world.now) - start for start, end in lives.values())
    generations = world.promises.generations
    worth = sum(10 * len(generations[number - 1].hosts) for number, _ in world.promises.logged)
    assert worth / alive < 0.95
    assert last_times(world).shares()["kept"] == pytest.approx(worth / alive, abs=0.02)
