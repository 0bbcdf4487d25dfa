"""What the host process can rely on: whole frames, bounded memory, and leaves that can stop."""

import threading
from functools import partial

import pytest

from samebits.arithmetic import kernels
from samebits.errors import SamebitsError
from samebits.fleet.compute import memory, replicas
from samebits.fleet.compute.rank import ComputeRank
from samebits.fleet.messages import TryId
from samebits.fleet.shape import Shape
from samebits.optim.quanta import FIRST_TRY
from samebits.system import shared
from tests.fleet.compute.lone_host import after, job_of, on_a_host, reference_sums
from tests.training.harness import llama

STEP_3 = TryId(3, b"")


class Counter:
    """Counts a rank's kernel calls. Rank 2 waits before the call that a request names."""

    signals: shared.Counters  # how often it has come to wait, and how often it may go on

    def __init__(self, rank):
        self._waits = rank == 2
        self.begin(0, None)
        kernels.watch(lambda described, call: lambda: self._run(call))

    def begin(self, step, request):
        self._calls, self._stop, self._phases = 0, request, []

    def enter(self, phase):
        self._phases.append(phase)

    def end(self, is_whole):
        return self._calls, self._phases

    def _run(self, call):
        self._calls += 1
        if self._waits and self._calls == self._stop:
            self.signals.wait(1, self.signals.add(0))
        call()


def make_signals():
    Counter.signals = shared.Counters(2)


def test_a_leaf_abandoned_at_any_call_gives_nothing_more_and_leaves_its_group_in_step():
    job = job_of(*llama(32, layers=2), batch=1)

    def work(host):
        host.load(reference := after(job, 2))
        events, counts, signals = [], [], Counter.signals
        callbacks = lambda *frame: events.append("frame"), events.append
        host.replicas.run(STEP_3, FIRST_TRY, 0, 0, *callbacks, on_observed=counts.extend)
        host.loop.run(host.replicas.free)
        for stop in range(1, counts[-1][0], 7):
            events.clear()
            awaited = signals.get(0) + 1
            host.replicas.run(STEP_3, FIRST_TRY, 0, 0, *callbacks, request=stop)
            signals.wait(0, awaited)
            host.replicas.abandon(STEP_3)
            signals.add(1)
            host.loop.run(host.replicas.free)
            assert events == [None]
        return counts, host.sums(3), reference_sums(reference)[0]

    counts, found, expected = on_a_host(job, Shape(tp=3), work, make_signals, observer=Counter)
    assert found == expected
    assert [(calls > 50, phases) for calls, phases in counts] == [
        (True, ["forward", "backward"])
    ] * 3


@pytest.mark.parametrize("is_held", [False, True])
def test_frames_that_nobody_takes_hold_up_the_ranks_and_take_no_more_memory(is_held):
    job = job_of(*llama(8, layers=2), batch=1)

    def make_small():
        memory.RING_BYTES, replicas.MOST_WAITING_BYTES = 512, 1

    def work(host):
        host.load(after(job, 2))
        gate, is_waiting, frames = host.replicas._gate, threading.Event(), []

        def wait():
            is_waiting.set()
            return threading.Condition.wait(gate._changed)

        gate._changed.wait = lambda _: wait()
        host.replicas.hold(is_held)
        host.replicas.run(STEP_3, FIRST_TRY, 0, 0, lambda *frame: frames.append(frame), id)
        is_waiting.wait()
        waiting = len(host.loop._calls)
        host.replicas.hold(False)
        host.loop.run(host.replicas.free)
        return waiting, len(frames)

    waiting, frames = on_a_host(job, Shape(tp=2), work, make_small)
    assert (waiting, frames) == (0 if is_held else 1, len(job.spec.graph.uses))


def test_a_leaf_can_be_abandoned_while_its_frames_are_held():
    job = job_of(*llama(8), batch=1)

    def work(host):
        host.load(after(job, 2))
        events = []
        host.replicas.hold(True)
        host.replicas.run(STEP_3, FIRST_TRY, 0, 0, print, events.append)
        host.memory.replicas[0].counters.wait(memory.NEWS, 2)
        host.replicas.abandon(STEP_3)
        host.loop.run(host.replicas.free)
        return events

    assert on_a_host(job, Shape(), work) == [None]


def test_paused_ranks_go_on_with_the_same_sums_and_can_be_abandoned():
    job = job_of(*llama(8), batch=1)

    def work(host):
        host.load(reference := after(job, 2))
        events = []
        host.replicas.pause(True)
        host.replicas.run(STEP_3, FIRST_TRY, 0, 0, print, events.append)
        host.replicas.abandon(STEP_3)
        host.loop.run(host.replicas.free)
        assert host.memory.replicas[0].counters.get(memory.PAUSES) % 2, "it stays paused"
        host.loop.later(0.2, lambda: (events.append("woken"), host.replicas.pause(False)))
        return host.sums(3), reference_sums(reference)[0], events

    found, expected, events = on_a_host(job, Shape(tp=2), work)
    assert found == expected and events == [None, "woken"]


def test_ranks_that_are_to_keep_going_pause_only_once_that_ends():
    job = job_of(*llama(8), batch=1)

    def work(host):
        host.load(reference := after(job, 2))
        host.replicas.keep_going(True)
        host.replicas.pause(True)
        found = host.sums(3)
        host.replicas.keep_going(False)
        is_paused = host.memory.replicas[0].counters.get(memory.PAUSES) % 2
        return found, reference_sums(reference)[0], is_paused

    found, expected, is_paused = on_a_host(job, Shape(), work)
    assert found == expected and is_paused


def _spoil_rank_1(change):
    """Before the fork. `change(send, piece, code)` sends that rank's pieces of the first use."""
    send = ComputeRank._send

    def spoiled(self, message, code=b""):
        if getattr(message, "use", None) == 0 and message.part.start:
            return change(partial(send, self), message, code)
        return send(self, message, code)

    ComputeRank._send = spoiled


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda send, piece, code: None, "whole frames, and not"),
        (
            lambda send, piece, code: send(piece, bytes([code[0] ^ 1]) + code[1:]),
            "changed in memory",
        ),
    ],
    ids=["a rank's part is missing", "a bit flips between two processes"],
)
def test_no_frame_or_result_comes_without_every_ranks_intact_part(change, message):
    job = job_of(*llama(8), batch=1)

    def work(host):
        host.load(after(job, 2))
        uses, results = set(), []
        note = lambda frame, payload: uses.add(frame.terms[0].use)  # noqa: E731
        host.replicas.run(STEP_3, FIRST_TRY, 0, 0, note, results.append)
        with pytest.raises((SamebitsError, RuntimeError), match=message):
            host.loop.run(host.replicas.free)
        return 0 in uses, results

    assert on_a_host(job, Shape(tp=2), work, partial(_spoil_rank_1, change)) == (False, [])
