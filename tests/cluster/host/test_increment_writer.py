"""When a rank ends an increment, and in what order the leader hears of them."""

from contextlib import nullcontext
from time import perf_counter
from types import SimpleNamespace

import pytest

from samebits.cluster.host import increments
from samebits.cluster.host.activity import ActivityCounters
from samebits.cluster.host.increments import FLUSH, HOLD, IncrementWriter
from samebits.cluster.protocol.plans import GenerationPlan
from samebits.config import Checkpoints, Evaluation
from samebits.errors import Unavailable
from samebits.store.checkpoints.sums import SHARED_INCREMENT_BYTES


def writer_of(reports, seconds_ago=0, create=lambda name, parts: True, saving=None, every=100):
    recorder = SimpleNamespace(nbytes=0, take=lambda: [(0, [b"sums"])])
    plan = GenerationPlan(1, (), (), {}, None, 99, saving or Checkpoints(), Evaluation(every), "")
    where = SimpleNamespace(create=create), plan, 0, nullcontext()
    began = perf_counter() - seconds_ago
    return IncrementWriter(
        recorder, *where, reports.append, reports.append, began, 1, ActivityCounters(1)
    )


def test_slow_steps_that_end_together_are_held_only_behind_two_open_increments():
    writer = writer_of([], seconds_ago=1000)
    for step in 1, 2:
        assert writer.flags(step, reached=0) == 0
        writer.after_step(step, 0, in_full=False, last=False)
    assert (writer.flags(3, reached=0), writer.flags(3, reached=1)) == (HOLD, 0)


def test_fast_steps_share_an_increment():
    writer = writer_of([], seconds_ago=-1000)
    writer.after_step(1, 0, in_full=False, last=False)
    assert writer.flags(2, reached=0) == HOLD


def test_a_full_increment_waits_for_the_one_before():
    writer, awaited = writer_of([], seconds_ago=-1000), []
    writer.after_step(1, 0, in_full=False, last=False)
    writer._recorder.nbytes = SHARED_INCREMENT_BYTES + 1
    writer.wait_for_saves(2, awaited.append)
    assert awaited == [1] and writer.flags(2, reached=1) == FLUSH


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=perf_counter())
    monkeypatch.setattr(increments, "time", SimpleNamespace(perf_counter=lambda: clock.now))
    return clock


@pytest.mark.parametrize("seconds", [0.01, 0.4])
@pytest.mark.parametrize(
    "settings",
    [{"every": 1}, {"every": 2}, {"every": 12}, {"saving": Checkpoints(keep_every=3)}],
    ids=str,
)
def test_no_setting_lets_increments_pile_up_behind_a_slow_store(clock, settings, seconds):
    """The store commits an increment only when the rank waits for it."""
    writer, awaited = writer_of(reports := [], seconds_ago=-1000, **settings), [0]
    for step in range(1, 90):
        clock.now += seconds
        writer.wait_for_saves(step, awaited.append)
        in_full = writer._plan.saves_at(step)
        writer.after_step(step, writer.flags(step, max(awaited)), in_full, last=False)
        if writer.thread:
            writer.thread.join()
        assert sum(each.step > max(awaited) for each in reports) <= 2
        assert (step - max(awaited)) * seconds <= 11


def test_no_increment_is_reported_after_one_that_failed():
    def create(name, parts):
        if "step-000000002" in name:
            raise Unavailable("down")
        return True

    writer = writer_of(reports := [], create=create)
    for step in 1, 2, 3:
        writer.after_step(step, 0, in_full=False, last=False)
    writer.thread.join()
    assert [each.step for each in reports if not isinstance(each, Unavailable)] in ([], [1])
    assert any(isinstance(each, Unavailable) for each in reports)
