"""Chains, marks and a cut-off backup of release 0.5.0 keep their meaning. If not, fix the code."""

import shutil

import pytest

import samebits
from samebits.store.log.run_log import RunLog
from tests.frozen.later_runs import steps_of
from tests.frozen.saved_chains import MORE, NAMES, STORED
from tests.frozen.test_later_runs import assert_holds_every_key

STEPS = (STORED / "steps.txt").read_text().splitlines()
LAST = len(STEPS) - MORE


@pytest.mark.parametrize("name", NAMES)
def test_it_opens_whole(name):
    assert_holds_every_key(STORED / name)
    assert samebits.verify(STORED / name).ok
    assert set(steps_of(STORED / name).splitlines()) <= set(STEPS)


def test_its_last_increment_is_built_on_an_interim_save():
    state = RunLog.open(STORED / "interim").state
    assert [each.place for each in state.checkpoints if each.interim] == [state.latest.base]


@pytest.mark.parametrize("recovers", [False, True])
@pytest.mark.parametrize("name", NAMES)
def test_it_resumes_from_its_last_increment(tmp_path, name, recovers):
    run, steps = shutil.copytree(STORED / name, tmp_path / name), []
    if recovers:
        assert samebits.recover(run).step == LAST
    samebits.train_reference(STORED / "job.toml", run, until=LAST + MORE, on_step=steps.append)
    assert steps[0].step == LAST + 1
    assert steps_of(run).splitlines()[-MORE:] == STEPS[-MORE:]
    assert samebits.verify(run).ok


@pytest.mark.parametrize(("name", "first", "last"), [("interim", LAST, LAST), ("cut_off", 1, 2)])
def test_it_replays(name, first, last):
    replayed = samebits.replay(STORED / name, first, last, ranks=1)
    assert (replayed.ok, replayed.equal) == (True, last - first + 1)


def test_recover_takes_back_what_the_undoing_of_a_rewind_left_voided(tmp_path):
    run = shutil.copytree(STORED / "undone", tmp_path / "run")
    assert "Took back an undone rewind's checkpoints of steps 2." in samebits.recover(run).changes
    assert not samebits.recover(run).changes
    often = {"checkpoint.every": 1, "checkpoint.keep": 2}
    samebits.train_reference(STORED / "job.toml", run, until=LAST + MORE, overrides=often)
    assert 2 in samebits.backup(run, tmp_path / "copy").checkpoints
