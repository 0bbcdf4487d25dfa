"""What commands do with a run that was restored from parts, or whose log has lost entries."""

import shutil

import pytest

import samebits
from samebits.errors import Refused
from samebits.store.log.entries import Rewound, Steps
from samebits.store.log.run_log import RunLog
from samebits.store.log.step_search import step_record
from tests.jobs import small_job
from tests.store.restores.test_restores import (  # noqa: F401
    backup_at,
    digests,
    files_of,
    job,
    prepare,
    replace_folder,
    run,
    spoil,
    state_of,
    train,
    unchanged,
)

# ruff: noqa: F811


def entry_files(run):
    return sorted(run.glob("log/*/*.json"))


def test_prune_spares_the_last_checkpoint_that_has_its_files(prepare, run):
    prepare(run, 4)
    prepare(run, 8)
    for step in 6, 8:
        max(path for path in files_of(run, [step]) if path.suffix == ".shard").unlink()
    files = files_of(run, [4])
    with pytest.raises(Refused, match="no later checkpoint is whole"):
        samebits.prune(run, [4])
    assert unchanged(files) and prepare(run).reason == "finished"
    assert samebits.prune(run, [4]) == 1


@pytest.fixture
def lost_batch(prepare, job, run, tmp_path):
    """A backup whose log lacks the amendment of the batch that its checkpoints have."""
    backup = backup_at(job, run, 2, tmp_path / "backup", until=5)
    samebits.amend(run, {"train.batch": 4})
    prepare(run, 10)
    replace_folder(run, backup, "checkpoints")
    return backup


@pytest.mark.filterwarnings("ignore:The log doesn't keep")
@pytest.mark.parametrize("known_from", ["the job", "the specs", "the checkpoint"])
def test_a_fork_guesses_no_rows_that_a_lost_amendment_took(
    lost_batch, job, run, tmp_path, known_from
):
    folder = lost_batch / state_of(run).latest.folder
    if known_from == "the specs":
        replace_folder(run, lost_batch, "specs")
    elif known_from == "the job":
        job = small_job(train__batch=4)
    with pytest.raises(Refused, match="which rows"):
        samebits.fork(folder, job, tmp_path / "fork")
    assert samebits.fork(folder, job, tmp_path / "fork", reshuffle=True)[0].step == 10


@pytest.mark.parametrize("lost", [2, 3, 4, 7])
def test_a_lost_rewind_leaves_no_abandoned_step(prepare, job, run, lost):
    prepare(run, 4)
    prepare(run, 8)
    samebits.rewind(run, 4)
    samebits.amend(run, {"optimizer.lr": 0.01})
    prepare(run)
    log = RunLog.open(run)
    true = {record.step: record.digest for record in log.steps()}
    at = next(each.index for each in log.history() if isinstance(each.entry, Rewound))
    for path in entry_files(run)[at : at + lost]:
        path.write_bytes(b"")
    samebits.skip_damaged(run)
    log = RunLog.open(run)
    listed = {record.step: record.digest for record in log.steps()}
    assert {step: record.digest for step, record in log.steps_after(0).items()} == listed
    assert listed.items() <= true.items() and {1, 4, 12} <= listed.keys()
    assert all((found := step_record(log, n)) is None or found.digest == true[n] for n in true)
    assert samebits.verify(run).ok and samebits.replay(run, job=job, plain=True).ok


def test_diff_compares_a_checkpoint_whose_step_has_no_record(prepare, job, run, tmp_path):
    prepare(plain := tmp_path / "plain")
    prepare(run, 1)
    samebits.amend(run, {"optimizer.lr": 0.01}, step=7)
    backup = backup_at(job, run, 4, tmp_path / "backup", until=None)
    replace_folder(run, backup, "checkpoints")
    samebits.recover(backup)
    prepare(backup)
    assert samebits.diff(plain, backup).first[0].step == 10
    assert samebits.diff(run, backup).equal


@pytest.mark.filterwarnings("ignore:The log doesn't keep")
def test_a_fork_of_a_folder_has_the_steps_that_its_parents_log_has(prepare, job, run, tmp_path):
    backup = backup_at(job, run, 4, tmp_path / "backup", until=9)
    replace_folder(run, backup, "checkpoints")
    samebits.fork(backup / state_of(run).latest.folder, job, fork := tmp_path / "fork")
    prepare(fork)
    listed = [record.step for record in samebits.committed_steps(fork, parents=True)]
    assert listed == [1, 2, 3, 4, 10, 11, 12]
    assert samebits.replay(fork, 1, 4, job=job, plain=True).ok


def test_a_log_that_ends_in_a_rewind_takes_up_what_was_saved_after_it(
    prepare, train, run, tmp_path, digests
):
    prepare(run, 5)
    samebits.rewind(run, 4)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, 10)
    replace_folder(backup, run, "log")
    samebits.recover(run)
    train(run)
    assert state_of(run).current.checkpoint.step == 10
    assert state_of(run).latest.digest == digests[12]


def test_checkpoints_that_are_restored_after_a_skip_are_used(prepare, train, run, tmp_path):
    prepare(run, 8)
    backup = (run / "checkpoints").rename(tmp_path / "backup")
    entry_files(run)[-1].write_bytes(b"")
    samebits.skip_damaged(run)
    shutil.copytree(backup, run / "checkpoints")
    train(run, 9)
    assert state_of(run).current.checkpoint.step == 8 and samebits.verify(run).ok


def test_a_fork_takes_no_abandoned_state_whose_redone_step_is_lost(prepare, job, run, tmp_path):
    prepare(run, 4)
    prepare(run, 5)
    samebits.rewind(run, 4)
    samebits.amend(run, {"optimizer.lr": 0.01})
    prepare(run)
    steps = [each for each in RunLog.open(run).history() if isinstance(each.entry, Steps)]
    redone = [each for each in steps if each.entry.records[0].step == 5][-1]
    entry_files(run)[redone.index].write_bytes(b"")
    samebits.skip_damaged(run)
    with pytest.raises(Refused, match="no checkpoint of step 5"):
        samebits.fork(run, job, tmp_path / "fork", step=5)


def test_a_repaired_parent_is_replayed_as_it_was_at_the_fork(prepare, job, run, tmp_path):
    backup = backup_at(job, run, 4, tmp_path / "backup", until=10)
    replace_folder(run, backup, "checkpoints")
    samebits.recover(backup)
    prepare(backup, 10)
    samebits.fork(backup, job, fork := tmp_path / "fork")
    prepare(fork)
    samebits.rewind(backup, 0)
    samebits.amend(backup, {"optimizer.lr": 0.01})
    prepare(backup, 8)
    assert samebits.replay(fork, 1, job=job, plain=True).ok


@pytest.mark.slow
def test_a_replay_in_a_scratch_store_gets_past_a_forks_damaged_origin(prepare, job, run, tmp_path):
    prepare(run, 10)
    samebits.fork(run, job, fork := tmp_path / "fork")
    prepare(fork)
    spoil(fork, 10)
    hosts = {"ranks": 1, "scratch": tmp_path / "scratch", "address": "127.0.0.1"}
    assert samebits.replay(fork, job=job, **hosts).ok


@pytest.mark.filterwarnings("ignore:The log doesn't keep")
def test_a_fork_guesses_no_step_for_an_amendment_that_was_still_open(job, run, tmp_path):
    backup = backup_at(job, run, 2, tmp_path / "backup", until=5)
    assert samebits.amend(backup, {"train.batch": 4}).after is None
    samebits.amend(run, {"train.batch": 4})
    samebits.train_reference(job, run, until=8)
    replace_folder(run, backup, "checkpoints")
    folder = backup / state_of(run).latest.folder
    with pytest.raises(Refused, match="which rows"):
        samebits.fork(folder, small_job(train__batch=4), tmp_path / "fork")


@pytest.mark.filterwarnings("ignore")
def test_an_export_whose_step_has_lost_its_record_is_not_accused(prepare, job, run, tmp_path):
    backup = backup_at(job, run, 4, tmp_path / "backup", until=7)
    samebits.export(run, tmp_path / "export", step=6)
    prepare(run)
    samebits.prune(run, [7])
    replace_folder(run, backup, "checkpoints")
    samebits.recover(backup)
    prepare(backup)
    found = samebits.verify_export(tmp_path / "export", backup)
    assert not found.problems and "step 6 was lost" in found.unchecked


@pytest.mark.slow
def test_inspect_in_a_scratch_store_gets_past_a_forks_damaged_origin(prepare, job, run, tmp_path):
    prepare(run, 10)
    samebits.fork(run, job, fork := tmp_path / "fork")
    prepare(fork)
    spoil(fork, 10)
    hosts = {"ranks": 1, "scratch": tmp_path / "scratch", "address": "127.0.0.1"}
    found = samebits.inspect(fork, 12, job=job, **hosts)
    assert found.loss == samebits.committed_steps(fork)[-1].loss


@pytest.mark.parametrize("lost", [False, True])
def test_a_withdrawal_that_the_run_had_stays_under_a_lost_amendment(prepare, run, tmp_path, lost):
    prepare(run, 2)
    samebits.amend(run, {"optimizer.lr": 0.5}, step=7)
    early = shutil.copytree(run, tmp_path / "early")
    samebits.amend(run, step=4, withdraw=True)
    backup = early if lost else shutil.copytree(run, tmp_path / "late")
    samebits.amend(run, {"optimizer.lr": 0.01}, step=6)
    prepare(run, 10)
    shutil.rmtree(next(run.glob("checkpoints/step-000000002-*")))
    amendments = state_of(run).amendments
    replace_folder(backup, run, "log")
    samebits.recover(run)
    assert state_of(run).amendments == amendments
    prepare(run)
    assert state_of(run).current.checkpoint.step == 10


def test_a_fork_replays_its_parents_steps_though_its_own_entry_there_was_skipped(
    prepare, job, run, tmp_path
):
    prepare(run, 4)
    samebits.fork(run, job, fork := tmp_path / "fork")
    at_the_fork = entry_files(run)[-1]
    for each in run, fork:
        prepare(each, 6)
    at_the_fork.write_bytes(b"")
    samebits.skip_damaged(run)
    assert samebits.replay(fork, 1, job=job, plain=True).equal == 6
