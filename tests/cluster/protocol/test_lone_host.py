"""A job of one host has nobody to read the store for it."""

from samebits.errors import Damaged
from samebits.store.log.run_log import RunLog
from tests.cluster.simulation.scenes import TIMEOUT, goes_on_undisturbed, training
from tests.cluster.simulation.schedules import ILLNESSES, kill_rank
from tests.cluster.simulation.world import Host


def test_one_that_misreads_ends_with_code_3_and_another_machine_goes_on():
    world = training(1)
    (host,) = world.hosts
    host.illness = ILLNESSES["misreads"]
    world.excuses.add(Damaged)
    world.promises.damaged.update(world.promises.kept)  # It may pass over them.
    kill_rank(world, host)
    world.run(4 * TIMEOUT)
    assert host.result.exit_code == Damaged.exit_code

    saved = RunLog(world.store).state.saved
    Host(world, joining=True)
    world.run(4 * TIMEOUT)
    assert world.promises.generations[-1].checkpoint.step == saved > 0
    assert goes_on_undisturbed(world, TIMEOUT)
