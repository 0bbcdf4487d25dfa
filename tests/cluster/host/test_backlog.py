"""The launcher's side of agents' pipes, where a host that was out is ahead of the others."""

import socket
from contextlib import closing
from types import SimpleNamespace

import msgspec

from samebits.cluster.host.launch import _Launcher
from samebits.cluster.protocol.messages import Committed, Outcome
from samebits.cluster.protocol.plans import GenerationPlan, Orders
from samebits.results.record import StepRecord
from samebits.system.loop import Loop
from samebits.system.processes import Child
from samebits.transport.pipes import Pipe
from tests.training.harness import layout_of


def plan(generation, step):
    layout = msgspec.to_builtins(layout_of([1]))
    checkpoint = SimpleNamespace(step=step) if step else None
    return GenerationPlan(generation, (), (), layout, checkpoint, 6, None, None, "")


def steps(generation, *numbers):
    records = tuple(StepRecord(number, 1.0, 1.0, 1, 1.0, "") for number in numbers)
    return Committed(generation, Orders(0), records)


def delivered(behind, timeout):
    """One agent tells of a later generation, and only then does the other say `behind`."""
    seen, end = [], Outcome(6, 6, "finished")
    with closing(Loop()) as loop:
        pairs = [socket.socketpair() for _ in range(2)]
        agents = [Child(0, ours) for ours, _ in pairs]
        launcher = _Launcher(loop, agents, seen.append, timeout)
        pipes = [Pipe(loop, theirs) for _, theirs in pairs]
        said = [(1, plan(1, 0)), (1, steps(1, 1)), (0, plan(1, 0))]
        said += [(0, plan(3, 4)), (0, steps(3, 5, 6)), (0, end)]
        for agent, message in said:
            launcher._hear(agents[agent], message)
        for message in behind:
            pipes[1].send(message)
        assert launcher.run() == end
        for sock in (sock for pair in pairs for sock in pair):
            sock.close()
    return [event.step for event in seen if isinstance(event, StepRecord)]


def test_a_host_that_returns_doesnt_overtake_the_steps_that_it_missed():
    behind = [steps(1, 2), plan(2, 2), steps(2, 3, 4), plan(3, 4), steps(3, 5, 6)]
    assert delivered([*behind, Outcome(6, 6, "finished")], timeout=60) == [1, 2, 3, 4, 5, 6]


def test_a_host_that_stays_silent_isnt_waited_for():
    assert delivered([], timeout=0.05) == [1, 5, 6]
