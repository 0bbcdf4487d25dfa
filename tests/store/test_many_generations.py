"""What a run stores with each checkpoint doesn't grow with its generations."""

import pytest

from samebits.store import Generation, RunLog, entries, rules
from samebits.store.records import election_slots, entry_name
from tests.cluster.simulation.world import World

GENERATIONS = 250


def long_log():
    world = World()
    world.promises.on_create = lambda name: None
    log = RunLog(world.store)
    log.start(b"{}")
    for number in range(1, GENERATIONS + 1):
        assert log.append(Generation(number, "ada", (), None))
    return log, world.disk


def test_a_state_names_only_the_latest_generations_and_leads_to_all():
    log, _ = long_log()
    assert log.state.elections == tuple(range(151, 251))
    assert [each.entry.number for each in log.generations()] == list(range(GENERATIONS, 0, -1))


@pytest.mark.parametrize("damaged", [[151], range(40, 200)])
def test_damaged_entries_hide_no_intact_generation(damaged):
    log, disk = long_log()
    disk.files.update(dict.fromkeys(map(entry_name, damaged), b""))
    assert {*election_slots(log.store, log.state), *damaged} == set(range(1, GENERATIONS + 1))


def test_a_log_whose_states_name_every_generation_still_adds_up(monkeypatch):
    with monkeypatch.context() as earlier_release:
        for module in entries, rules:
            earlier_release.setattr(module, "ELECTIONS_KEPT", 10**6)
        written, disk = long_log()
    assert b'"elections":[1,2,' in disk.files[entry_name(GENERATIONS)]
    log = RunLog(written.store)
    assert log.append(Generation(GENERATIONS + 1, "ada", (), None))
    assert len(list(log.history())) - 1 == len(list(log.generations())) == GENERATIONS + 1
