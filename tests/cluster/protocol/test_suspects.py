"""A machine that errs alike on every try never proves its own steps."""

import pytest

from samebits.config import Checkpoints, Cluster
from samebits.errors import Diverged
from samebits.store.log.run_log import RunLog
from samebits.trust.unproven import unproven_steps
from tests.cluster.protocol.test_after_a_void import kill_all
from tests.cluster.protocol.test_search import on_machine
from tests.cluster.protocol.test_voiding import run_to
from tests.cluster.protocol.test_wrong_hosts import notices
from tests.cluster.simulation.scenes import ENDLESS, TIMEOUT
from tests.cluster.simulation.world import World


def disputed_by_a_sound_machine(*machines):
    """The machine "bad" spoiled unsaved steps, by an error that depends only on its place."""

    def err(ranks, step):
        names = [host.name for host in ranks.plan.hosts]
        place = names.index(ranks.host.name)
        if ranks.plan.hosts[place].hostname == "bad":
            ranks.blocks = {id: value ^ (4 << place) for id, value in ranks.blocks.items()}
            ranks.erred[step] = None

    world = World(0, ENDLESS, Checkpoints(every=1000), Cluster(spot_checks=0))
    world.sabotage = err
    world.excuses.add(Diverged)
    for name in machines:
        on_machine(world, name)
    run_to(world, 20)
    kill_all(world)
    sound = on_machine(world, "sound")
    world.finish(10 * TIMEOUT)
    assert "Step 1 was redone" in sound.result.text
    return world


def test_it_waits_for_another_machine_though_no_checkpoint_or_spot_check_names_it():
    world = disputed_by_a_sound_machine("bad")
    generations = len(world.promises.generations)
    again = on_machine(world, "bad")
    world.run(10 * TIMEOUT)
    assert "bad computed some of those steps" in notices(again)
    assert len(world.promises.generations) == generations
    assert 1 in unproven_steps(RunLog(world.store).state)


@pytest.mark.parametrize("partner", ["old", "new"])
def test_it_proves_nothing_beside_another_machine(partner):
    world = disputed_by_a_sound_machine("bad", "old")
    again, _ = on_machine(world, "bad"), on_machine(world, partner)
    world.run(10 * TIMEOUT)
    assert 1 in unproven_steps(RunLog(world.store).state)
    assert "was redone" in again.result.text
