"""A fleet's times count every second of every host that is alive."""

import pytest
from msgspec.structs import astuple, replace

from samebits.cluster.protocol.fleet.time_kept import FleetTimeKept
from samebits.cluster.protocol.fleet.tracker import FleetTracker
from samebits.cluster.protocol.time_kept import RecentTimes
from samebits.results.record import StepRecord
from samebits.results.times import Times
from samebits.store.log.entries import Steps
from samebits.store.log.run_log import RunLog
from tests.cluster.protocol.fleet.scenes import an_owner, go_on, training
from tests.cluster.simulation.world import Host


class Clock:
    """Four hosts take calm steps of 10 s."""

    def __init__(self, steps=5):
        self.now, self.kept = 0.0, FleetTimeKept(Times(), RecentTimes(), 0.0)
        self.hosts("abcd", working=4)
        self.kept.on_ready(0.0)
        self.steps(*[10] * steps)

    def hosts(self, planned, working, members="", notices=None):
        self.kept.on_hosts(members or planned, planned, notices or {}, self.now)
        self.kept.on_workers(working, len(planned) - working, self.now)

    def steps(self, *seconds, rows=8, passes=()):
        for each in seconds:
            self.now += each
            record = StepRecord(1, 1.0, 1.0, 1, each, "", rows=(rows,), compute=passes)
            self.kept.on_step(record, 0.0, False, self.now)

    def shares(self):
        times = self.kept.times
        assert times.kept + times.waiting + times.starting == pytest.approx(self.now, abs=0.01)
        return {name: pytest.approx(x, abs=1e-3) for name, x in times.shares().items() if x}


def test_calm_steps_are_all_kept():
    assert Clock().shares() == {"kept": 1}


def test_a_joiners_start_is_lost():
    clock = Clock()
    clock.kept.on_change()
    clock.hosts("abcde", working=4)
    clock.steps(10)
    clock.hosts("abcde", working=5)
    clock.steps(8, 8, 8)
    assert clock.shares() == {"kept": 360 / 370, "starting": 10 / 370}


def test_the_wait_for_a_rebuild_is_lost_but_for_the_later_steps_leaves():
    clock = Clock()
    clock.kept.on_change()
    clock.hosts("ab", working=2)
    clock.steps(60, 5, 20, 20)
    assert clock.shares() == {"kept": 360 / 410, "waiting": 50 / 410}


def test_a_host_that_is_left_out_or_has_left_early_is_alive():
    clock = Clock()
    clock.hosts("abcd", working=4, members="abcdef", notices={"f": 10.0})
    clock.hosts("abcd", working=4, members="abcde")
    clock.steps(10)
    clock.hosts("abcd", working=4, members="abcde")
    clock.steps(10)
    assert clock.shares() == {"kept": 280 / 310, "waiting": 30 / 310}


def test_the_logged_times_add_up_through_changes():
    world = training()
    first = next(each for each in world.promises.entries if isinstance(each, Steps)).records[0]
    began = world.promises.logged[1, 1] - sum(astuple(first.times)[:5])
    world.start_seconds = 3.0
    Host(world, joining=True)
    an_owner(world).destroy()
    go_on(world, 12)
    times = [x for x in world.promises.entries if isinstance(x, Steps)][-1].records[0].times
    assert times.kept + times.waiting + times.starting == pytest.approx(world.now - began, abs=0.3)
    assert times.waiting > 2 and times.starting > 0.4


def test_lost_time_shows_although_no_step_is_calm():
    kept = FleetTimeKept(Times(), RecentTimes(), 0.0)
    kept.on_hosts("abcd", "abcd", {}, 0.0)
    kept.on_workers(4, 0, 0.0)
    kept.on_ready(0.0)
    record = StepRecord(1, 1.0, 1.0, 1, 20.0, "", rows=(2,) * 4, compute=(10.0,) * 4)
    for now in (20.0, 40.0, 60.0):
        kept.on_change()
        kept.on_step(record, 0.0, False, now)
    assert kept.times.shares()["kept"] == 0.5


@pytest.mark.parametrize("small_steps", [2, 8])
def test_a_ramps_small_steps_set_no_worth_for_later_ones(small_steps):
    clock = Clock(steps=0)
    clock.steps(*[10] * small_steps, rows=1, passes=(10.0,))
    before = clock.kept.times.kept
    for _ in range(3):
        clock.kept.on_change()
        clock.steps(40, passes=(20.0,) * 4)
    assert clock.kept.times.kept - before == pytest.approx(60)


def test_a_runs_first_steps_set_no_worth_for_later_ones():
    clock = Clock(steps=0)
    clock.steps(40, passes=(10.0,) * 4)
    clock.kept.on_change()
    clock.steps(20, 20, passes=(10.0,) * 4)
    assert clock.shares() == {"kept": 30 / 80, "waiting": 50 / 80}


def test_one_slow_calm_step_sets_no_worth_for_later_ones():
    clock = Clock(steps=0)
    clock.steps(10, 10, 40, passes=(10.0,) * 4)
    clock.kept.on_change()
    clock.steps(40, 40, 40, passes=(10.0,) * 4)
    assert clock.shares() == {"kept": 90 / 180, "waiting": 90 / 180}
    clock.steps(12, 12, passes=(10.0,) * 4)
    assert clock.shares() == {"kept": 124 / 204, "waiting": 80 / 204}


def test_a_hosts_seconds_are_those_of_its_replicas_side_by_side(monkeypatch):
    def seconds_of_passes():
        world = training()
        return RunLog(world.store).steps()[2].compute

    def add(tracker, host, report, real=FleetTracker.add):
        real(tracker, host, replace(report, replicas=4))

    alone = seconds_of_passes()
    monkeypatch.setattr(FleetTracker, "add", add)
    assert sum(alone) > 0
    assert seconds_of_passes() == pytest.approx([each / 4 for each in alone], abs=1e-3)
