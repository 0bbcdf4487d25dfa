"""A recheck's own saves don't keep it from ending."""

import pytest

from tests.cluster.protocol.test_after_a_void import kill_all
from tests.cluster.protocol.test_search import err_unseen
from tests.cluster.protocol.test_wrong_hosts import SWEEP, caught, notices
from tests.cluster.simulation.chains import with_sums
from tests.cluster.simulation.scenes import ENDLESS, TIMEOUT, members
from tests.cluster.simulation.world import Host, World


@pytest.mark.slow
@pytest.mark.parametrize("write_seconds", [1, 2, 4])
def test_one_pass_without_the_machine_settles_a_doubt_however_slow_its_saves_are(write_seconds):
    def train_on(steps):
        known, goal = len(world.promises.generations), world.promises.step + steps

        def rechecks():
            causes = [each.cause.split(",")[0] for each in world.promises.generations[known:]]
            return [cause for cause in causes if cause.startswith("to recheck")]

        world.run(100 * TIMEOUT, lambda: world.promises.step >= goal)
        assert world.promises.step >= goal
        return rechecks()

    world = with_sums(World(0, ENDLESS))
    world.sweep = SWEEP
    world.launch(3, joining=True)
    world.run(30)
    caught(world, members(world)[0])
    kill_all(world)
    bad = world.launch(4, joining=True)[-1]
    err_unseen(world, bad, 0)
    assert world.run(4 * TIMEOUT, lambda: "was redone" in notices(bad))
    bad.kill()
    world.write_seconds = write_seconds
    train_on(5 * SWEEP)
    Host(world, address=bad.address, joining=True)
    assert len(train_on(6 * SWEEP)) == 1
