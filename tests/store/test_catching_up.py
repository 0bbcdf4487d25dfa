"""Which checkpoints a restored log keeps, once it has been brought forward or has revived one."""

import shutil

import pytest

import samebits
from samebits.store import Rewound, RunLog, Saved
from samebits.store.older_log import catch_up
from tests.store.test_restores import (  # noqa: F401
    SAVING,
    job,
    kept,
    prepare,
    replace_folder,
    run,
    state_of,
    train,
)
from tests.store.test_sweep import cut_log

# ruff: noqa: F811


@pytest.fixture
def restored(job, run, tmp_path):
    """Its log ends at step 1, and its checkpoints are of steps 3, 6, 9 and 10."""
    keys = SAVING | {"checkpoint.keep_every": 3}
    samebits.train_reference(job, run, until=1, overrides=keys)
    backup = shutil.copytree(run, tmp_path / "backup")
    samebits.train_reference(job, run, until=10, overrides=keys)
    samebits.prune(run, [1])
    replace_folder(backup, run, "log")
    return run


def test_those_of_keep_every_are_taken_up_too(restored, prepare):
    prepare(restored)
    assert kept(restored) == [3, 6, 9, 10, 12] and samebits.verify(restored).ok
    assert samebits.rewind(restored, 8) == 6


@pytest.mark.parametrize("trouble", ["killed", "overtaken by a host that is then killed"])
def test_a_start_finishes_what_another_began(restored, prepare, monkeypatch, trouble):
    append = RunLog.append

    def cut_off(log, entry):
        monkeypatch.undo()
        assert isinstance(entry, Rewound) and append(RunLog(log.store), entry)
        if trouble == "killed":
            raise SystemExit
        return False

    log = RunLog.open(restored)
    monkeypatch.setattr(RunLog, "append", cut_off)
    if trouble == "killed":
        with pytest.raises(SystemExit):
            catch_up(log.store, log.spec_after(()))
    prepare(restored)
    assert state_of(restored).current.checkpoint.step == 10


def test_a_revived_checkpoint_that_the_log_never_named_stays(prepare, train, run):
    prepare(run, 5)
    log = RunLog.open(run)
    cut_log(log.store, next(r.index for r in log.history() if r.entry == Saved(log.state.latest)))
    shutil.rmtree(run / state_of(run).latest.folder)
    train(run)
    assert kept(run) == [5, 10, 12]
