"""One damaged file ends no run that can be computed again from its start."""

import pytest

import samebits
from samebits.config import Checkpoints
from samebits.store.log.run_log import RunLog
from tests.cluster.protocol.fleet.scenes import a_fleet
from tests.cluster.simulation.chains import with_sums
from tests.cluster.simulation.world import World
from tests.store.restores.test_restores import (  # noqa: F401
    digests,
    is_finished,
    job,
    prepare,
    run,
    spoil,
    state_of,
    train,
)

# ruff: noqa: F811


@pytest.mark.parametrize("is_a_fleet", [False, True])
def test_a_job_whose_only_chain_is_broken_computes_its_steps_again(is_a_fleet):
    if is_a_fleet:
        world = a_fleet(steps=12)
    else:
        world = with_sums(World(steps=12, checkpoint=Checkpoints()))
        world.step_seconds, world.shortest_increment = 2.0, 0.0
    world.launch(3)
    assert world.run(100, lambda: RunLog(world.store).state.saved >= 3)
    for host in world.hosts:
        host.kill()
    state = RunLog(world.store).state
    (base,) = (each for each in state.with_files if not each.is_increment)
    world.damage(base)
    world.launch(3)
    world.finish()
    after = RunLog(world.store).state
    assert after.saved == 12 and not after.voided and set(state.checkpoints) <= set(after.damaged)


def test_so_does_a_run_whose_only_checkpoint_is_damaged(prepare, train, run, digests):
    prepare(run, 2)
    spoil(run, 2)
    folder = run / state_of(run).latest.folder
    steps = []
    train(run, on_step=steps.append)
    assert steps[0].step == 1 and is_finished(run, digests) and samebits.verify(run).ok
    assert (folder / "manifest.json").exists()
