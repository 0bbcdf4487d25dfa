"""What a host is cleared of, and is told, when it or its leader has been away."""

import pytest

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.plans import Peer
from samebits.config import Checkpoints, Cluster
from samebits.store.log.run_log import RunLog
from tests.cluster.protocol.test_voiding import run_to
from tests.cluster.protocol.test_wrong_hosts import SWEEP, caught, checked, readmit
from tests.cluster.simulation.scenes import TIMEOUT, members
from tests.cluster.simulation.world import Host


@pytest.mark.slow
@pytest.mark.parametrize("min_hosts", [1, 3], ids=["the job trains on", "it waits"])
@pytest.mark.parametrize("cores", ["0-3", "4-7"])
def test_only_a_sweep_on_the_same_cores_clears_a_hosts_last_steps(cores, min_hosts):
    def on(cores):
        me = Peer(f"h{len(world.hosts):03d}", "n17", (1,), computer=cores, hostname="n17")
        return Host(world, address="n17", joining=True, me=me)

    world = checked(2, cluster=Cluster(min_hosts=min_hosts))
    leaving = on("0-3")
    run_to(world, 80)
    leaving.terminate()
    assert world.run(TIMEOUT, lambda: not leaving.alive)
    left = leaving.result.saved
    world.run(TIMEOUT)
    on(cores)
    run_to(world, left + 150)
    checks = RunLog(world.store).state.checks
    assert checks.is_checked(left) == (cores == "0-3")
    assert not checks.unchecked(left, left + 100) and checks.is_checked(left - 2 * SWEEP)


def test_hosts_hear_of_a_void_though_its_leader_dies_at_once():
    def voids(host):
        return {news.step for news in host.shown if isinstance(news, m.Voided)}

    world = checked(5, cluster=Cluster(min_hosts=5))
    leader, (bad, *others) = world.leader, members(world)
    fault = caught(world, bad)
    leader.kill()
    world.run(3 * TIMEOUT)
    assert [voids(host) for host in others] == [{fault.kept}] * 3


@pytest.mark.slow
@pytest.mark.parametrize("hostname", ["n17", "pod-{}"], ids=["rebooted", "a new pod"])
def test_each_preemption_leaves_one_gap_and_no_checkpoint(hostname):
    world = checked(2, checkpoint=Checkpoints(every=20, keep=2, keep_every=0))
    for turn in range(30):
        name = f"boot-{turn}"
        me = Peer(name, name, (1,), computer=name, hostname=hostname.format(turn))
        host = Host(world, address=name, joining=True, me=me)
        world.run(12)
        host.terminate()
        world.run(8)
        assert len(world.promises.kept) <= 6
    state = RunLog(world.store).state
    assert len(state.checks.gaps) == 30 and len(state.current.cores) < 25


def on_cores(world, machine, cores):
    me = Peer(f"h{len(world.hosts):03d}", machine, (1,), computer=cores, hostname=machine)
    return Host(world, address=machine, joining=True, me=me)


def leave(world, host):
    host.terminate()
    assert world.run(TIMEOUT, lambda: not host.alive)


@pytest.mark.parametrize("meanwhile", ["another host moved", "it was here briefly"])
def test_a_readmitted_machine_answers_only_for_steps_that_it_computed(meanwhile):
    world = checked(2, checkpoint=Checkpoints(every=20, keep=50))
    bad, other = on_cores(world, "bad", "0-3"), on_cores(world, "n17", "0-3")
    run_to(world, 60)
    caught(world, bad)
    bad.kill()
    run_to(world, 150)
    if meanwhile == "another host moved":
        leave(world, other)
        on_cores(world, "n17", "4-7")
    run_to(world, 250)
    readmit(world, bad)
    del world.wrong[bad.address]
    if meanwhile == "it was here briefly":
        brief = on_cores(world, "bad", "0-3")
        assert world.run(TIMEOUT, lambda: brief.ranks and brief.ranks.step > brief.ranks.plan.step)
        leave(world, brief)
    assert caught(world, on_cores(world, "bad", "0-3")).kept >= 250


def test_one_that_is_back_on_other_cores_still_answers_for_its_last_steps():
    world = checked(3, checkpoint=Checkpoints(every=20, keep=2))
    bad = on_cores(world, "bad", "0-3")
    run_to(world, 60)
    world.run(TIMEOUT, lambda: world.promises.step % SWEEP == 2)
    world.wrong[bad.address] = 0
    leave(world, bad)
    run_to(world, 200)
    assert world.promises.wrong_steps and not world.promises.faults
    assert caught(world, on_cores(world, "bad", "4-7")).kept < 70
