"""Known issues of the store. Each test passes once its issue is fixed."""

import shutil
from contextlib import suppress

import pytest

import samebits
from samebits.errors import Damaged
from samebits.store import RunLog
from samebits.store.entries import Retired
from samebits.store.records import entry_name
from samebits.store.restores import require_consistent
from samebits.store.sweep import collect_garbage
from tests import feeds
from tests.frozen import format4
from tests.store.test_recover import older_backup  # noqa: F401
from tests.store.test_restores import job, prepare, run, spoil, state_of  # noqa: F401
from tests.store.writer import Writer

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


@pytest.mark.xfail(strict=True, raises=Damaged, reason="It looks just like one lost entry.")
def test_a_restore_by_files_of_a_backup_that_is_one_entry_behind_resumes(local):
    writer = Writer(local).save(1)
    backup = writer.log.state
    writer.train(2).save(3)
    local.delete(entry_name(backup.entries))
    with suppress(Damaged):
        writer.save(4)
    require_consistent(local)
    assert Writer(local).log.state.latest == backup.latest


def train_fed(run, until, **keys):
    keys = {f"checkpoint.{key}": value for key, value in keys.items()}
    samebits.train_reference(
        feeds.job(feeds.unrepeatable, steps=9), run, until=until, overrides=keys
    )


@known_issue("Its new mark looks like a restore.")
def test_a_retired_checkpoint_goes_though_a_rewind_marks_it_before_its_sweep(run):
    train_fed(run, 4, every=1, keep=6)
    log = RunLog.open(run)
    first, retired = log.state.checkpoints[:2]
    log.append(Retired((retired,)))
    samebits.rewind(run, first.step)
    collect_garbage(log.store, log.state, [retired.folder])
    train_fed(run, 5, every=1, keep=6)
    assert not (run / retired.folder).exists()


@known_issue("It logs the checkpoint's step, whose rows are gone.")
def test_a_fed_run_can_be_backed_up_after_a_recovery_without_its_later_rows(run, tmp_path):
    train_fed(run, 2)
    samebits.backup(run, older := tmp_path / "older")
    train_fed(run, 4)
    for folder in "log", "rows":
        shutil.rmtree(run / folder)
        shutil.copytree(older / folder, run / folder)
    samebits.recover(run)
    assert samebits.backup(run, tmp_path / "newer").ok
