"""A step that differs in a recheck doesn't show that the machine which failed is the wrong one."""

import pytest
from msgspec.structs import replace

from samebits.config import Cluster
from samebits.store.log.run_log import RunLog
from samebits.trust.unproven import disputed_step
from tests.cluster.protocol.test_failed_self_test import (
    failed_alone,
    spoiled_with_no_spot_checks,
    started_again,
)
from tests.cluster.protocol.test_search import err_unseen, stopped_by_a_bar
from tests.cluster.simulation.scenes import TIMEOUT, members
from tests.cluster.simulation.world import Host


def mended(world, address):
    world.wrong[address] = None  # It is sound. This leaves a bar of it for the test to judge.
    Host(world, address=address, joining=True)


@pytest.mark.parametrize("spot_checks", [0, 0.01])
def test_another_hosts_error_in_a_recheck_voids_no_step_of_the_mended_one(spot_checks):
    world = failed_alone(spot_checks, spoils=False)
    saved, sound = RunLog(world.store).state.latest, world.hosts[0].address
    world.settings = replace(world.settings, cluster=Cluster(spot_checks=spot_checks, min_hosts=3))
    mended(world, sound)
    err_unseen(world, world.launch(3, joining=True)[-1], 0)
    world.run(4 * TIMEOUT, lambda: world.promises.step > saved.step or not world.listening)
    assert not world.promises.wrong_steps
    assert sound not in world.promises.barred and saved in world.promises.kept


def test_one_machines_wrong_steps_bar_no_other_that_shared_its_bad_install():
    world, bad = spoiled_with_no_spot_checks(3)
    addresses = list(world.listening)
    world.settings = replace(world.settings, cluster=Cluster(spot_checks=0, min_hosts=3))
    started_again(world, addresses)
    world.finish()
    for address in addresses:
        mended(world, address)
    world.launch(3, joining=True)
    world.run(4 * TIMEOUT, lambda: not world.listening)
    assert world.promises.barred <= {bad}


def test_a_rechecks_difference_is_logged_before_any_roll_call():
    def has_a_ruling():
        leaders = filter(None, (host.agent._election.leader for host in hosts))
        return any(each._monitor and each._monitor.tracker.ruling for each in leaders)

    world, _ = stopped_by_a_bar()
    hosts = world.launch(4, joining=True)
    err_unseen(world, hosts[-1], 0)
    assert world.run(4 * TIMEOUT, has_a_ruling)
    members(world)[0].pause(TIMEOUT / 2)
    world.run(0.5)
    assert disputed_step(RunLog(world.store).state)
