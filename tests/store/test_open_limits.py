"""The store at its documented limits. An expected failure passes once its issue is fixed."""

import shutil

import pytest

import samebits
from samebits.errors import Damaged
from samebits.store.log.records import entry_name
from tests.frozen import format4
from tests.history.test_recover import older_backup  # noqa: F401
from tests.store.restores.test_restores import job, prepare, run, spoil, state_of  # noqa: F401
from tests.store.writer import Writer, flip, load

# ruff: noqa: F811


def known_issue(reason):
    return pytest.mark.xfail(
        strict=True, raises=(AssertionError, pytest.fail.Exception), reason=reason
    )


@known_issue("Only an increment that a generation loads is saved in full.")
def test_an_increment_in_mid_chain_that_is_kept_for_good_gets_a_full_save(run):
    shutil.copytree(format4.STORED / "increments", run)
    keys = {"checkpoint.keep_every": 34}
    samebits.train_reference(format4.job("increments"), run, until=53, overrides=keys)
    assert 34 in [each.step for each in state_of(run).full_checkpoints]


def test_a_restore_by_files_of_a_backup_that_is_one_entry_behind_needs_recover(local):
    writer = Writer(local).save(1)
    backup = writer.log.state
    writer.train(2).save(3)
    local.delete(entry_name(backup.entries))
    with pytest.raises(Damaged, match="is missing"):
        writer.save(4)
    assert samebits.recover(local.url).step == 3
    load(local, Writer(local).log.state.latest)


def test_a_run_whose_log_is_lost_gets_over_a_rotten_description(prepare, run, tmp_path):
    prepare(run, 2)
    prepare(run, 4)
    flip(run / state_of(run).checkpoints[0].folder / "run.json", 100)
    shutil.rmtree(run / "log")
    assert any(line.startswith("Gave up") for line in samebits.recover(run).changes)
    assert samebits.verify(run).ok and samebits.backup(run, tmp_path / "backup").ok
    assert samebits.verify(tmp_path / "backup").ok and not samebits.recover(run).changes


def test_a_restore_by_files_that_listed_a_save_before_its_manifest_resumes(prepare, run):
    prepare(run, 2)
    backup = state_of(run)
    prepare(run, 4)
    later = state_of(run)
    for index in range(backup.entries, later.entries):
        (run / entry_name(index)).unlink()
    for path in (run / later.latest.folder).iterdir():
        if path.name != "manifest.json":
            path.unlink()
    prepare(run, 4)
    assert state_of(run).latest.digest == later.latest.digest


def test_but_not_if_that_manifest_knows_of_an_amendment_that_the_log_lacks(prepare, run):
    prepare(run, 2)
    entries = state_of(run).entries
    samebits.amend(run, {"optimizer.lr": 1e-5}, step=7)
    prepare(run, 4)
    later = state_of(run)
    for index in range(entries, later.entries):
        (run / entry_name(index)).unlink()
    (run / later.latest.folder / "run.json").unlink()
    with pytest.raises(Damaged, match="lack an amendment"):
        prepare(run, 4)


def test_a_chain_that_loses_a_file_after_its_last_commit_costs_only_time(run, tmp_path):
    for place in run, tmp_path / "whole":
        shutil.copytree(format4.STORED / "increments", place)
    before = state_of(run)
    assert before.latest.is_increment
    next((run / before.latest.folder).glob("*.shard")).unlink()
    until, steps = before.step + 1, []
    samebits.train_reference(format4.job("increments"), run, until=until, on_step=steps.append)
    samebits.train_reference(format4.job("increments"), tmp_path / "whole", until=until)
    assert steps[0].step <= before.saved
    assert state_of(run).latest.digest == state_of(tmp_path / "whole").latest.digest
