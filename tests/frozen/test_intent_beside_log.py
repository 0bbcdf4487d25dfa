"""A stored intent beside the log keeps its void, even if the log has lost that entry."""

import shutil

import pytest

import samebits
from samebits.store import open_store
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.restores.intents import intent_names, read_intent
from tests.frozen import undecided
from tests.frozen.intent_beside_log import JOB, STORED
from tests.frozen.later_runs import steps_of


def stored_intent():
    (name,) = intent_names(store := open_store(STORED))
    return read_intent(store, name)


def test_it_is_found_and_knows_its_place():
    intent = stored_intent()
    assert intent.beside_the_log and list(STORED.glob("intent-*")) == [STORED / intent.name]


@pytest.mark.parametrize("is_logged", [True, False])
def test_the_voided_steps_are_redone_to_the_same_bits(is_logged, tmp_path, monkeypatch):
    run, steps = shutil.copytree(STORED, tmp_path / "run"), []
    if not is_logged:
        (run / entry_name(stored_intent().record.index)).unlink()
    monkeypatch.setenv("NODE_NAME", "c")
    samebits.train_reference(JOB, run, on_step=steps.append)
    assert {5, 6} <= {each.step for each in steps}
    (fault,) = RunLog.open(run).state.checks.faults
    assert [host.hostname for host in fault.hosts] == ["b"]
    assert steps_of(run) == (undecided.STORED / "steps.txt").read_text()
    assert samebits.verify(run).ok
