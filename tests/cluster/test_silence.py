"""A job that saves its sums leaves a silent host out before the time-out, and takes it back."""

import signal

import pytest

from samebits.config import Cluster
from tests.cluster.real import agent_of, kill
from tests.cluster.test_increments import INTEGER, SUMS, with_increments
from tests.processes import descendants


@pytest.mark.slow
@pytest.mark.parametrize("leads", [False, True])
def test_a_frozen_host_is_left_out_and_comes_back_with_the_references_bits(run, leads):
    run.overrides = INTEGER
    run.train(3, 3, **SUMS)
    first = with_increments(run, 2).current
    agent = agent_of(next(h.name for h in first.hosts if (h.name == first.leader) == leads))
    processes = [agent, *descendants(agent)]
    kill(*processes, number=signal.SIGSTOP)
    without = run.goes_on(hosts=2, after=first.number).current
    assert "silent" in without.cause and f"for {Cluster().timeout:g} s" not in without.cause
    kill(*processes, number=signal.SIGCONT)
    run.goes_on(hosts=3, after=without.number)
    run.stop()
