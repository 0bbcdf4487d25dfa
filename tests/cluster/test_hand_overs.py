"""Faults while a pass is between two hosts. As a program, this is `hooked` with such passes."""

import signal
import sys
from pathlib import Path

import pytest

from tests.cluster import hooked
from tests.cluster.real import CONFIG, agent_of, kill, ranks_of

from samebits.arithmetic.tree import Span  # isort: skip
from samebits.layout.balancing import LoadBalancer  # isort: skip
from samebits.training import stage_runner  # isort: skip
from samebits.zero import buckets  # isort: skip


def install(traps):
    """From the first time that speeds are known, each replica's last layers go to the next."""

    def search(balancer):
        work, stages = balancer._work, []
        for stage in balancer._even:
            stage, taker = stage._replace(micro_batch=2), (stage.replica + 1) % work.layout.replicas
            stages.append(stage._replace(segments=Span(1, work.segments.hi), lanes=2))
            stages.append(stage._replace(segments=Span(0, 1), lanes=1, replica=taker))
        balancer._adopt(stages)
        if not balancer._steps:
            (traps / "remembered").touch()

    def sending(self, gradients, slices, send=stage_runner._Neighbours.send):
        hooked.reach(traps, "gradients" if gradients else "activations")
        send(self, gradients, slices)

    buckets.OWNER_ELEMENTS = 256
    LoadBalancer._search, stage_runner._Neighbours.send = search, sending
    hooked.install(traps)


@pytest.mark.parametrize(
    ("place", "fault"), [("activations", "host"), ("gradients", "host"), ("gradients", "pause")]
)
def test_a_fault_in_a_hand_over_costs_no_bit_and_speeds_outlive_it(run, place, fault):
    command = [sys.executable, "-m", __name__, run._traps, "train", CONFIG, "--run", run.url]
    run.adopt([*map(str, command), "--hosts=3", "--ranks=6", "--tp=2"])
    hosts = [agent_of(host.name) for host in run.goes_on(3).current.hosts]
    run.arm(place)
    caught, generation = run.caught(place), run.state.generation
    if fault == "host":
        kill(next(agent for agent in hosts if caught in ranks_of(agent)))
    else:
        kill(caught, number=signal.SIGSTOP)
    run.release(place)
    run.goes_on(2 if fault == "host" else 3, after=generation)
    assert (run._traps / "remembered").exists()
    run.stop()


if __name__ == "__main__":
    install(Path(sys.argv[1]))
    hooked.main(sys.argv[2:])
