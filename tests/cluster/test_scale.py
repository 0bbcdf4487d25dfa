"""A short run of 1,024 ranks on 64 hosts, or of 32 on 8 where the machine is small."""

import os

import pytest

from samebits.system import machine
from tests.cluster.real import agent_of, kill, ranks_of


@pytest.mark.slow
@pytest.mark.alone
def test_many_ranks_equal_the_reference_through_the_loss_of_their_leader(run):
    large = machine.core_count() >= 16 and machine.available_memory() > 40 << 30
    hosts, ranks = (64, 1024) if large else (8, 32)
    launcher = run.train(hosts, ranks, "--tp=4", prefix=["nice", "-n", "12"], checkpoint__every=2)
    state = run.goes_on(hosts)
    assert len(ranks_of(launcher.pid)) == ranks
    kill(agent_of(state.current.leader))
    assert run.goes_on(hosts - 1).generation == 2
    run.stop()


@pytest.mark.slow
def test_ranks_make_more_way_for_their_agents_the_more_share_a_core(run):
    launcher = run.train(2, 32, prefix=["taskset", "-c", machine.cores()[-1]])
    state = run.goes_on(2)
    agent = os.getpriority(os.PRIO_PROCESS, agent_of(state.current.leader))
    ranks = {os.getpriority(os.PRIO_PROCESS, pid) for pid in ranks_of(launcher.pid)}
    assert ranks == {min(agent + 16, 19)}  # 1.25 ** 16 is about 32
    run.stop()
