"""A stored fork's note, and its place in its parent, keep their meaning."""

import shutil

import samebits
from samebits.store.evidence.children import Notes
from samebits.store.evidence.objections import read_note
from samebits.store.log.records import has_entry
from samebits.store.log.run_log import RunLog
from tests.frozen import noted_origins
from tests.frozen.noted_objections import STORED


def test_the_note_answers_for_a_parent_that_is_gone():
    found = samebits.verify(STORED / "fork")
    assert not found.problems and "had two results" in found.unproven[0]


def test_an_objection_names_the_parents_entry_and_suspects():
    (found,) = read_note(RunLog.open(STORED / "fork").store).objections
    assert has_entry(RunLog.open(STORED / "parent").store, *found.entry) and "d" in found.suspects


def test_it_has_the_origins_and_the_suspects_that_were_looked_for():
    noted = read_note(RunLog.open(noted_origins.STORED).store)
    assert [each.url for each in noted.origins] == ["/tmp/runs/fork", "/tmp/runs/parent"]
    assert noted.suspects == ("d",) and samebits.verify(noted_origins.STORED).ok


def test_the_parent_finds_its_fork(tmp_path):
    copy = shutil.copytree(STORED, tmp_path / "runs", ignore=shutil.ignore_patterns("objections*"))
    assert not samebits.verify(copy / "fork").unproven
    parent = RunLog.open(copy / "parent")
    Notes(parent.store).update(parent.state)
    assert samebits.verify(copy / "fork").unproven
