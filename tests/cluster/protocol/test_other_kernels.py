"""Sweeps of one instruction set's kernels say nothing of another's."""

import pytest

from samebits.store.log.run_log import RunLog
from tests.cluster.protocol.test_failed_self_test import ILLNESS
from tests.cluster.protocol.test_wrong_hosts import checked
from tests.cluster.simulation.scenes import TIMEOUT, members
from tests.cluster.simulation.world import Host


@pytest.mark.parametrize("isa", [None, "avx2"])
def test_the_last_steps_before_a_change_are_never_cleared(isa):
    def place(hosts, resizing):
        return {"isa": isa if len(hosts) > 3 else None}, (1,) * len(hosts)

    world = checked(3, place=place)
    Host(world, joining=True)
    world.run(2 * TIMEOUT)
    last, checks = world.promises.generations[-1].checkpoint.step, RunLog(world.store).state.checks
    assert checks.is_checked(1) and checks.is_checked(last + 1)
    assert checks.is_checked(last) == (isa is None)


@pytest.mark.slow
def test_kernels_that_fail_their_first_self_test_void_no_step_of_others():
    def place(hosts, resizing):
        return layout.copy(), (1,) * len(hosts)

    layout = {"isa": "numpy"}
    world = checked(3, place=place)
    layout["isa"] = None
    members(world)[0].illness = ILLNESS
    Host(world, joining=True)
    world.run(20 * TIMEOUT)
    assert len(world.promises.generations) > 5 and not world.promises.faults
