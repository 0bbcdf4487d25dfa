"""A fleet's times count every second of every host that is alive."""

import pytest

from samebits.cluster.protocol.fleet.time_kept import FleetTimeKept
from samebits.cluster.protocol.time_kept import RecentTimes
from samebits.results.record import StepRecord
from samebits.results.times import Times
from samebits.store.log.entries import Steps
from tests.cluster.protocol.fleet.scenes import an_owner, go_on, training
from tests.cluster.simulation.world import Host


class Clock:
    """Four hosts take calm steps of 10 s."""

    def __init__(self):
        self.now, self.kept = 0.0, FleetTimeKept(Times(), RecentTimes(), 0.0)
        self.hosts("abcd", working=4)
        self.kept.on_ready(0.0)
        self.steps(10, 10, 10)

    def hosts(self, planned, working, members="", notices=None):
        self.kept.on_hosts(members or planned, planned, notices or {}, self.now)
        self.kept.on_workers(working, len(planned) - working, self.now)

    def steps(self, *seconds):
        for each in seconds:
            self.now += each
            self.kept.on_step(StepRecord(1, 1.0, 1.0, 1, each, "", rows=(8,)), 0.0, False, self.now)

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
    assert clock.shares() == {"kept": 280 / 290, "starting": 10 / 290}


def test_the_wait_for_a_rebuild_is_lost_but_for_the_later_steps_leaves():
    clock = Clock()
    clock.kept.on_change()
    clock.hosts("ab", working=2)
    clock.steps(60, 5, 20, 20)
    assert clock.shares() == {"kept": 280 / 330, "waiting": 50 / 330}


def test_a_host_that_is_left_out_or_has_left_early_is_alive():
    clock = Clock()
    clock.hosts("abcd", working=4, members="abcdef", notices={"f": 10.0})
    clock.hosts("abcd", working=4, members="abcde")
    clock.steps(10)
    clock.hosts("abcd", working=4, members="abcde")
    clock.steps(10)
    assert clock.shares() == {"kept": 200 / 230, "waiting": 30 / 230}


def test_the_logged_times_add_up_through_changes():
    world = training()
    first = next(each for each in world.promises.entries if isinstance(each, Steps)).records[0]
    began = world.promises.logged[1, 1] - sum((first.times.kept, first.times.starting))
    world.start_seconds = 3.0
    Host(world, joining=True)
    an_owner(world).destroy()
    go_on(world, 12)
    times = [x for x in world.promises.entries if isinstance(x, Steps)][-1].records[0].times
    assert times.kept + times.waiting + times.starting == pytest.approx(world.now - began, abs=0.3)
    assert times.waiting > 2 and times.starting > 0.4


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_lost_time_shows_although_no_step_is_calm():
    kept = FleetTimeKept(Times(), RecentTimes(), 0.0)
    kept.on_hosts("abcd", "abcd", {}, 0.0)
    kept.on_workers(4, 0, 0.0)
    kept.on_ready(0.0)
    record = StepRecord(1, 1.0, 1.0, 1, 20.0, "", rows=(2,) * 4, compute=(10.0,) * 4)
    for now in (20.0, 40.0, 60.0):
        kept.on_change()
        kept.on_step(record, 0.0, False, now)
    assert kept.times.shares()["kept"] < 0.75
