"""A stop is logged as one, in whatever order and at whatever pace the hosts get their signals."""

import pytest

from samebits.store.log.run_log import RunLog
from tests.cluster.protocol.fleet import scenes as fleet
from tests.cluster.simulation import scenes
from tests.cluster.simulation.scenes import TIMEOUT, members


@pytest.mark.parametrize("gap", [0.02, 0.1, 0.3, 0.6, 2.0, 9.0, 18.0])
@pytest.mark.parametrize("min_hosts", [1, 3])
@pytest.mark.parametrize("step", ["lockstep", "fleet"])
def test_the_last_host_to_leave_logs_the_stop(step, min_hosts, gap):
    if step == "fleet":
        world = fleet.training(3, min_hosts=min_hosts)
    else:
        world = scenes.training(3, cluster=scenes.Cluster(min_hosts=min_hosts))
    for at, host in enumerate([world.leader, *members(world)]):
        world.after(at * gap, host.terminate)
    world.finish(2 * gap + TIMEOUT)
    ended = RunLog(world.store).state.ended
    assert ended and ended.outcome == "stopped"


def test_a_leaver_that_gets_the_lease_ends_no_job_whose_hosts_may_be_alive():
    world = fleet.training(3)
    leaver, silent = members(world)
    silent.pause(2 * TIMEOUT)
    world.leader.kill()
    leaver.terminate()
    assert world.run(2 * TIMEOUT - 1, lambda: leaver.result)
    assert RunLog(world.store).state.live
