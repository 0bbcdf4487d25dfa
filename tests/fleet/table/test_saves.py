"""A full save makes way for whatever a step waits for in the store, and is never held for good."""

from tests.fleet.table import toy_hosts
from tests.fleet.table.simulation import TICK
from tests.fleet.table.test_table import running


def waits(world):
    return any(save.waits for save in world.table._saves.wanted())


def saving(monkeypatch):
    """A fleet that has just committed a step, and whose save of it never ends."""
    world = running()
    monkeypatch.setattr(toy_hosts, "SAVE_SECONDS", 1e9)
    world.run_to(5)
    world.run(TICK)
    assert world.table.is_saving and not waits(world)
    return world


def test_a_save_waits_during_every_commit_and_goes_on_during_the_passes(monkeypatch):
    world, seen = saving(monkeypatch), []
    while world.step < 9:
        world.run(TICK)
        seen.append(waits(world))
        assert seen[-1] or not world.committing
    assert 0 < sum(seen) < len(seen) / 4


def test_a_save_waits_for_heirs_that_read_the_store(monkeypatch):
    world = saving(monkeypatch)
    world.members.pop("h3")
    world.kill("h3")
    world.run(TICK)
    assert waits(world) and not world.table._steps.decided
    world.run(toy_hosts.REBUILD_SECONDS + 2)
    assert not waits(world)


def test_a_save_goes_on_if_a_whole_step_is_held_back_for_it(monkeypatch):
    world = saving(monkeypatch)
    world.table.take_whole_step = lambda *_: None
    world.run(60)
    assert world.table._whole and not waits(world)


def test_a_save_waits_while_any_owner_uploads_the_steps_sums(monkeypatch):
    world = saving(monkeypatch)
    for host in world.hosts.values():  # They store their sums only with their updates.
        host.update_seconds = 20.0
    while not world.table._steps.decided:
        world.run(TICK)
    world.run(10)
    assert waits(world) and not world.table.is_near_a_commit
