"""What a run stores with each checkpoint doesn't grow with its generations."""

import tracemalloc

import pytest

from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.checkpoints.folders import Folder, LoggedSaves
from samebits.store.log import entries, rules
from samebits.store.log.entries import Generation
from samebits.store.log.records import PACKS, election_slots, entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.log.survey import survey
from samebits.trust.faults import Gap
from tests.cluster.simulation.world import World
from tests.store.writer import Writer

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


def test_a_survey_holds_what_its_entries_repeat_only_once():
    world = World()
    world.promises.on_create = lambda name: None
    writer = Writer(world.store)
    authors = tuple(Gap(1, 1, f"machine-{number}") for number in range(1000))
    for step in range(1, 60, 3):
        writer.generation += 1
        latest = writer.log.state.latest
        writer.append(Generation(writer.generation, "ada", (), latest, authors=authors))
        writer.save(step, step + 1, step + 2)
    stored = sum(len(data) for name, data in world.disk.files.items() if name.startswith("log/"))
    tracemalloc.start()
    found = survey(world.store)
    held, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert found[-1].state == writer.log.state and held < stored / 4


@pytest.mark.slow
def test_a_leader_reads_no_whole_pack_to_check_a_few_entries(monkeypatch):
    for module in "log.records", "restores.missing_entries", "checkpoints.folders":
        monkeypatch.setattr(f"samebits.store.{module}.FOLDER_ENTRIES", 16)
    world = World()
    world.promises.on_create = lambda name: None
    store, writer = world.store, Writer(world.store).train(10, batch=1).save(11)
    state = writer.train(16, batch=1).log.state
    collect_garbage(store, state)
    names, read = [], store.backend.read
    store.backend.read = lambda name, most: names.append(name) or read(name, most)
    assert LoggedSaves(store, state).has(Folder(11, 1))
    assert store.files(PACKS) and not any(name.startswith(PACKS) for name in names)
