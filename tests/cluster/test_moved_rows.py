"""Faults while rows have moved between hosts. As a program, this is `hooked` with such steps."""

import signal
import sys
from pathlib import Path

import pytest

from tests.cluster import hooked
from tests.cluster.real import CONFIG, agent_of, kill, ranks_of

from samebits.layout import balancing  # isort: skip
from samebits.layout.assignment import BatchAssignment, by_pace  # isort: skip
from samebits.layout.balancing import LoadBalancer  # isort: skip
from samebits.store.log.run_log import RunLog  # isort: skip
from samebits.zero import buckets  # isort: skip
from samebits.zero.tree.reduce_scatter import ReduceScatter  # isort: skip


def install(traps):
    """From the first time that speeds are known, the first host is taken to be slow."""

    def search(balancer):
        if not balancer.speeds():
            return
        layout, leaves = balancer._layout, balancer.assignment.root.size
        paces = [3.0] + [1.0] * (len(layout.ranks) - 1)
        balancer.assignment = BatchAssignment(layout, leaves, by_pace(layout, leaves, paces, 3))
        (traps / ("moved" if balancer._steps else "remembered")).touch()

    def shipping(self, *args, ship=ReduceScatter._ship_dense):
        hooked.reach(traps, "gradients")
        ship(self, *args)

    buckets.OWNER_ELEMENTS = 256
    balancing.REST_SECONDS_A_REPLICA = 0
    LoadBalancer._search, ReduceScatter._ship_dense = search, shipping
    hooked.install(traps)


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["host", "pause"])
def test_a_fault_after_rows_have_moved_costs_no_bit_and_speeds_outlive_it(run, fault):
    command = [sys.executable, "-m", __name__, run._traps, "train", CONFIG, "--run", run.url]
    run.adopt([*map(str, command), "--hosts=3", "--ranks=6", "--tp=2"])
    hosts = [agent_of(host.name) for host in run.goes_on(3).current.hosts]
    assert (run._traps / "moved").exists()
    slow, *others = RunLog.open(run.url).steps()[-1].rows
    assert slow < min(others)
    run.arm("gradients")
    caught, generation = run.caught("gradients"), run.state.generation
    if fault == "host":
        kill(next(agent for agent in hosts if caught in ranks_of(agent)))
    else:
        kill(caught, number=signal.SIGSTOP)
    run.release("gradients")
    run.goes_on(2 if fault == "host" else 3, after=generation)
    assert (run._traps / "remembered").exists()
    run.stop()


if __name__ == "__main__":
    install(Path(sys.argv[1]))
    hooked.main(sys.argv[2:])
