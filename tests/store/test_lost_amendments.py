"""An older log whose lost amendments its checkpoints don't name, or that are hard to give again."""

import re
import shutil

import pytest

import samebits
from samebits.cluster.events import Notice
from samebits.errors import Damaged, Refused
from samebits.store import Ended, Generation, RunLog, Steps
from tests.store.test_restores import (  # noqa: F401
    backup_at,
    job,
    prepare,
    replace_folder,
    run,
    state_of,
)

# ruff: noqa: F811


@pytest.fixture
def with_older_log(job, prepare, run, tmp_path, monkeypatch):
    """A run of release 0.3.0. Its log ends at step 4, and has only step 1's checkpoint left."""

    def make(amendment):
        with monkeypatch.context() as patch:
            patch.setattr("samebits.store.commit.amendments_hash", lambda *_: None)
            prepare(run, 1)
            backup = backup_at(job, run, 4, tmp_path / "backup", until=5)
            if amendment:
                samebits.amend(run, amendment)
            prepare(run, 10)
        shutil.copytree(run, tmp_path / "whole")
        replace_folder(backup, run, "log")

    return make


def test_an_earlier_releases_amendment_is_not_dropped(with_older_log, prepare, run, tmp_path):
    with_older_log({"optimizer.lr": 0.5})
    with pytest.raises(Damaged, match="lacks an amendment"):
        prepare(run)
    with pytest.warns(UserWarning, match="fork"):
        samebits.amend(run, {"optimizer.lr": 0.5}, step=6)
        samebits.amend(run, {"checkpoint.keep": 3}, step=12)
    for each in run, tmp_path / "whole":
        prepare(each)
    assert state_of(run).latest.digest == state_of(tmp_path / "whole").latest.digest


def test_with_no_sign_of_one_the_later_checkpoint_is_named(with_older_log, job, run):
    with_older_log(None)
    events = []
    samebits.train_reference(job, run, on_event=events.append)
    assert any("step-000000010" in each.text for each in events if isinstance(each, Notice))


@pytest.mark.parametrize("skipped", [0, 5])
def test_a_fork_of_its_checkpoint_guesses_no_rows(with_older_log, job, run, tmp_path, skipped):
    with_older_log({"train.batch": 4})
    log = RunLog.open(run)  # A start has been tried since. Release 0.3.0 skips no numbers.
    assert log.append(Generation(3 + skipped, "a", (), log.state.latest, skipped=skipped))
    folder = next(run.glob("checkpoints/step-000000010-*"))
    with pytest.warns(UserWarning, match="can't vouch"), pytest.raises(Refused, match="reshuffle"):
        samebits.fork(folder, job, tmp_path / "fork")


def test_two_that_a_live_job_got_in_a_row_can_be_given_again(job, prepare, run, tmp_path):
    ahead = shutil.copytree(
        backup_at(job, run, 2, tmp_path / "backup", until=3), tmp_path / "ahead"
    )
    (log := RunLog.open(ahead)).append(Generation(2, "a", (), log.state.latest))
    changes = {"train.batch": 4}, {"optimizer.lr": 0.01}
    for change in changes:
        samebits.amend(ahead, change)
    log = RunLog.open(ahead)  # The job commits a step before it sees them.
    assert log.append(Steps(2, (samebits.committed_steps(run)[2],)))
    assert log.append(Ended(2, "stopped"))
    prepare(ahead, 10)
    shutil.rmtree(next(ahead.glob("checkpoints/step-000000002-*")))
    replace_folder(ahead, backup := tmp_path / "backup", "checkpoints")
    for change in changes:
        samebits.amend(backup, change, step=4)
    prepare(backup, 11)
    assert state_of(backup).current.checkpoint.step == 10


def test_one_that_followed_a_rewind_is_not_told_to_give_up_the_later_steps(
    job, prepare, run, tmp_path
):
    backup = backup_at(job, run, 6, tmp_path / "backup", until=8)
    samebits.rewind(run, 0)
    samebits.amend(run, {"train.skip": [3]})
    prepare(run, 11)
    shutil.rmtree(next(run.glob("checkpoints/step-000000006-gen-000001")))
    replace_folder(run, backup, "checkpoints")
    with pytest.raises(Refused, match="followed a rewind") as refusal:
        samebits.amend(backup, {"train.skip": [3]}, step=1)
    folder = re.search(r"samebits fork (\S+) CONFIG", str(refusal.value))[1]
    with pytest.warns(UserWarning, match="can't vouch"):
        assert samebits.fork(folder, job, tmp_path / "fork")[0].step == 11


def test_a_failed_start_of_that_release_vouches_for_no_checkpoint(with_older_log, prepare, run):
    with_older_log({"optimizer.lr": 0.5})
    (log := RunLog.open(run)).append(Generation(3, "a", (), log.state.latest))
    with pytest.raises(Damaged, match="lacks an amendment"):
        prepare(run)


def test_those_that_it_made_can_be_given_again(job, prepare, run, tmp_path, monkeypatch):
    backup = backup_at(job, run, 2, tmp_path / "backup", until=3)
    changes = {4: {"train.batch": 4}, 6: {"optimizer.lr": 0.01}, 8: {"optimizer.lr": 0.02}}
    with monkeypatch.context() as patch:
        patch.setattr("samebits.store.description.unplaced", lambda spec: spec)
        for step, change in changes.items():
            samebits.amend(run, change, step=step)
        patch.setattr("samebits.store.commit.amendments_hash", lambda *_: None)
        prepare(run, 8)
    prepare(run, 10)
    replace_folder(run, backup, "checkpoints")
    for step, change in changes.items():
        samebits.amend(backup, change, step=step)
    prepare(backup, 11)
    assert state_of(backup).current.checkpoint.step == 10


def test_nor_does_a_skipped_entry_that_may_have_begun_its_generation(with_older_log, prepare, run):
    with_older_log({"optimizer.lr": 0.5})
    shutil.rmtree(next(run.glob("checkpoints/step-000000001-*")))
    max(run.glob("log/*/*.json")).write_bytes(b"")
    samebits.skip_damaged(run)
    assert state_of(run).generation == 3
    with pytest.raises(Damaged, match="lacks an amendment"):
        prepare(run)
