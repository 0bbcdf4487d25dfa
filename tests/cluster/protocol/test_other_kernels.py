"""Sweeps of one instruction set's kernels say nothing of another's."""

import pytest

from samebits.store import RunLog
from tests.cluster.protocol.test_wrong_hosts import checked
from tests.cluster.simulation.scenes import TIMEOUT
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
