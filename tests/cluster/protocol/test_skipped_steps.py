"""A skipped step's digest is the same whatever was computed, so it can't end a search."""

import pytest

from samebits.config import Checkpoints
from tests.cluster.protocol.test_after_a_void import kill_all
from tests.cluster.protocol.test_voiding import run_to
from tests.cluster.protocol.test_wrong_hosts import caught, checked
from tests.cluster.simulation import search
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.scenes import TIMEOUT, goes_on_undisturbed, members
from tests.cluster.simulation.world import Host


def skipping(skip, every, onset):
    """A member spoils each applied step after `onset`, in no kind of piece."""

    def spoil(ranks, step):
        if ranks.host is bad and step > onset and step not in skip:
            ranks.blocks = {id: value ^ 4 for id, value in ranks.blocks.items()}
            ranks.erred[step] = None

    world = checked(4, seconds=2, checkpoint=Checkpoints(every=every, keep=300))
    bad, world.sabotage, world.skip = members(world)[0], spoil, skip
    world.wrong["nowhere"] = 0
    return world, bad


@pytest.mark.parametrize(
    ("skip", "every", "seen"),
    [
        pytest.param(range(61, 81), 20, 120, id="one interval"),
        pytest.param(range(26, 40), 1, 50, id="every step saved"),
        pytest.param(range(61, 400), 20, 440, id="longer than ranks run ahead"),
        pytest.param(range(50, 98), 30, 90, id="where the void lands"),
    ],
)
def test_the_search_goes_on_past_them(skip, every, seen):
    world, bad = skipping(skip, every, onset=20)
    run_to(world, seen)
    caught(world, bad)
    reached = world.promises.step
    assert world.run(200 * TIMEOUT, lambda: len(world.promises.digests) > reached)
    assert not world.promises.wrong_steps and min(f.kept for f in world.promises.faults) <= 20


@pytest.mark.parametrize("meanwhile", [amend, lambda world: Host(world, joining=True)])
def test_they_send_no_sound_run_back(meanwhile):
    world, bad = skipping(range(50, 98), 30, onset=10**6)
    assert world.run(20 * TIMEOUT, lambda: bad.ranks.step == 99)
    fault = caught(world, bad)
    assert 60 < fault.kept < 97
    assert world.run(TIMEOUT, lambda: "to recheck" in world.promises.generations[-1].cause)
    meanwhile(world)
    world.run(10 * TIMEOUT)
    assert world.promises.faults == [fault] and goes_on_undisturbed(world, TIMEOUT)


@pytest.mark.parametrize("short_of_the_void", [0, 5])
def test_a_save_during_the_redo_compares_no_later_step(short_of_the_void):
    world = checked(4, seconds=2, checkpoint=Checkpoints(every=20, keep=50))
    bad = members(world)[0]
    assert world.run(20 * TIMEOUT, lambda: bad.ranks.step == 100)
    world.wrong[bad.address] = 9  # It spoils steps 101 to 109, after the last save.
    assert world.run(TIMEOUT, lambda: world.promises.faults)
    (fault,) = world.promises.faults
    kill_all(world)
    world.launch(3, until=fault.kept - short_of_the_void)
    world.finish(10 * TIMEOUT)
    world.launch(3)
    world.run(10 * TIMEOUT)
    assert world.promises.faults == [fault] and goes_on_undisturbed(world, TIMEOUT)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [405, 727])
def test_the_search_goes_on_from_a_checkpoint_that_a_redo_saved_among_them(seed):
    search.run(search.make_world(seed))


@pytest.mark.slow
def test_it_goes_on_past_an_amendment_among_them():
    world, bad = skipping(range(61, 81), 20, onset=25)
    run_to(world, 66)
    amend(world)
    run_to(world, 120)
    caught(world, bad)
    world.run(20 * TIMEOUT)
    assert not world.promises.wrong_steps


@pytest.mark.slow
def test_a_search_through_them_voids_no_sound_step():
    world, bad = skipping(range(101, 141), 1, onset=140)
    run_to(world, 150)
    fault = caught(world, bad)
    assert world.run(200 * TIMEOUT, lambda: world.promises.step > fault.last)
    kept = min(f.kept for f in world.promises.faults)
    assert not world.promises.wrong_steps and kept == 140
