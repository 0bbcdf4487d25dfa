"""The entries that have types of their own since format 6 keep their meaning."""

import shutil

import pytest

import samebits
from samebits.store.evidence.objections import read_note
from samebits.store.log.entries import Readmitted, Swept, Vouched
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from tests.frozen import undecided
from tests.frozen.later_runs import steps_of
from tests.frozen.remarks import STORED, train
from tests.frozen.test_later_runs import assert_holds_every_key

TYPES = {
    "disputed": {"pinned", "redone", "readmitted"},
    "vouched": {"unproven", "vouched"},
    "fed": {"rows_lost"},
    "swept": {"swept"},
}


def before(kind, name, folder):
    """A copy of the run without its last entry of that kind, and all later ones."""
    log = RunLog.open(run := shutil.copytree(STORED / name, folder / name))
    index = max(each.index for each in log.history() if isinstance(each.entry, kind))
    for later in range(index, log.state.entries):
        (run / entry_name(later)).unlink()
    return run


@pytest.mark.parametrize("name", TYPES)
def test_it_opens_whole_and_resumes_to_the_same_bits(tmp_path, name):
    log = RunLog.open(run := shutil.copytree(STORED / name, tmp_path / name))
    assert TYPES[name] <= {each.entry.__struct_config__.tag for each in log.history()}
    assert_holds_every_key(run, first=10 if name == "vouched" else 0)  # past the earlier releases'
    assert samebits.verify(run).ok
    train(run, 5 if name == "fed" else None)
    steps = STORED / "fed.txt" if name == "fed" else undecided.STORED / "steps.txt"
    assert steps_of(run) == steps.read_text() and samebits.verify(run).ok


@pytest.mark.parametrize("name", TYPES)
def test_it_replays(name):
    replayed = samebits.replay(STORED / name, 3, plain=True)
    assert replayed.ok and replayed.equal > 0


def test_a_pin_and_lost_rows_hold():
    assert 4 in RunLog.open(STORED / "disputed").state.retention.pinned
    assert "rows of step 2 were lost" in str(samebits.verify(STORED / "fed").notes)


def test_a_readmit_lifts_the_doubt_of_a_redo(tmp_path):
    assert samebits.status(before(Readmitted, "disputed", tmp_path)).doubted == ("b",)
    assert not samebits.status(STORED / "disputed").doubted


def test_a_sweep_lifts_that_of_a_spot_check(tmp_path):
    (suspect,) = RunLog.open(before(Swept, "swept", tmp_path)).state.checks.suspects
    assert suspect.hostname == "b" and not RunLog.open(STORED / "swept").state.checks.suspects


def test_logged_evidence_that_was_dropped_counts_until_a_user_vouches(tmp_path):
    run = before(Vouched, "vouched", tmp_path)
    assert "samebits vouch" in samebits.verify(run).unproven[0]
    assert samebits.vouch(run, "They are right.") and samebits.verify(run).ok


def test_a_forks_note_names_the_evidence_that_stands_and_that_is_lifted():
    objected, lifted = (RunLog.open(STORED / name).store for name in ("objected", "lifted"))
    (objection,) = read_note(objected).objections
    assert objection.name in read_note(lifted).lifted
    assert "had two results" in samebits.verify(objected.url).unproven[0]
    assert samebits.verify(lifted.url).ok
    assert samebits.verify(objected.url, parents=[STORED / "disputed"]).ok
