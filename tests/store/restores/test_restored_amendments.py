"""No restored log drops an amendment, or brings back a withdrawn one, in silence."""

import shutil

import pytest

import samebits
from samebits.errors import Damaged
from tests.jobs import small_job
from tests.store.restores.test_restores import (  # noqa: F401
    job,
    prepare,
    recovered,
    replace_folder,
    run,
    state_of,
)

# ruff: noqa: F811


@pytest.fixture
def backup(prepare, run, tmp_path):
    prepare(run, 2)
    return shutil.copytree(run, tmp_path / "backup")


def restore(backup, run):
    """Puts the backup's log in the run's place. Returns the amendments that the run had."""
    amendments = state_of(run).amendments
    replace_folder(backup, run, "log")
    return amendments


def test_checkpoints_that_a_rewind_voided_still_show_it(prepare, run, backup):
    samebits.amend(run, {"optimizer.lr": 0.05})
    prepare(run, 6)
    samebits.rewind(run, 3)
    amendments = restore(backup, run)
    assert recovered(run, prepare, "amendment").step == 2
    assert state_of(run).amendments == amendments


def test_a_withdrawal_counts_though_it_repeats_an_earlier_spec(prepare, run, backup):
    samebits.amend(run, {"optimizer.lr": 0.002})
    samebits.amend(run, {"optimizer.lr": 0.05}, step=5)
    replace_folder(run, backup, "log")
    samebits.amend(run, {"optimizer.lr": 0.002}, withdraw=True)
    prepare(run, 6)
    amendments = restore(backup, run)
    assert recovered(run, prepare, "amendment").step == 6
    assert state_of(run).amendments == amendments


@pytest.mark.parametrize("lacks_more", [False, True])
def test_one_that_no_checkpoint_has_followed_comes_back(prepare, run, backup, lacks_more):
    if lacks_more:
        prepare(run, 4)
    samebits.amend(run, {"optimizer.lr": 0.05})
    amendments = restore(backup, run)
    replace_folder(backup, run, "specs")
    if lacks_more:
        recovered(run, prepare, "amendment")
    prepare(run, 6)
    assert state_of(run).amendments == amendments and samebits.verify(run).ok
    assert not list(run.glob("checkpoints/intent-*"))


def test_no_command_hides_that_the_log_lacks_one(prepare, run, backup, tmp_path):
    samebits.amend(run, {"optimizer.lr": 0.05})
    prepare(run, 4)
    restore(backup, run)
    assert "samebits recover" in samebits.verify(run).problems[0]
    with pytest.raises(Damaged, match="samebits recover"):
        samebits.backup(run, tmp_path / "copy")
    with pytest.raises(Damaged, match="samebits recover"):
        samebits.rewind(run, 1)


def test_a_fork_replays_through_a_parent_that_has_lost_its_head(
    prepare, job, run, backup, tmp_path
):
    prepare(run, 4)
    samebits.fork(run, job, fork := tmp_path / "fork", step=2)
    prepare(fork, 3)
    restore(backup, run)
    assert samebits.replay(fork, 1, job=job, plain=True).equal == 3


@pytest.mark.filterwarnings("ignore:A skipped entry")
def test_nor_does_a_skipped_entry_revive_what_it_withdrew(prepare, run, backup):
    samebits.amend(run, {"optimizer.lr": 0.5}, step=5)
    samebits.amend(run, withdraw=True)
    amendments = state_of(run).amendments
    max(run.glob("log/*/*.json")).write_bytes(b"rotten")
    samebits.skip_damaged(run)
    recovered(run, prepare, "amendment")
    assert state_of(run).amendments == amendments


@pytest.mark.parametrize("amended_first", [False, True])
def test_it_outlasts_a_second_restore(prepare, run, backup, amended_first):
    prepare(run, 8)
    if amended_first:
        samebits.amend(run, {"optimizer.lr": 0.05})
    restore(backup, run)
    samebits.recover(run)
    if not amended_first:
        samebits.amend(run, {"optimizer.lr": 0.05})
    shutil.rmtree(run / "log")
    samebits.recover(run)
    assert [each.after for each in state_of(run).amendments] == [8]


def test_a_new_run_ignores_the_amendment_of_a_deleted_one(run, backup, tmp_path):
    samebits.amend(run, {"optimizer.lr": 0.05})
    new = tmp_path / "new"
    shutil.copytree(
        run / "checkpoints", new / "checkpoints", ignore=shutil.ignore_patterns("step-*")
    )
    for until in 1, 2:
        samebits.train_reference(small_job(train__seed=7), new, until=until)
    assert samebits.recover(new).changes == () and not state_of(new).amendments
