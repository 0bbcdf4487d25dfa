"""Known issues of the store. Each test passes once its issue is fixed."""

import shutil

import pytest

import samebits
from samebits.errors import Damaged
from samebits.store import open_store
from samebits.store.records import entry_name
from samebits.store.restores import require_consistent
from samebits.store.shards import Draft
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


@known_issue("It takes the user's word.")
def test_a_false_statement_of_the_same_amendments_is_refused(older_backup):
    with pytest.raises(Damaged):
        samebits.recover(older_backup(3, {"optimizer.lr": 0.5}), same_amendments=True)


@known_issue("Nothing deletes a frozen shard.")
def test_the_frozen_weights_of_a_failed_first_save_are_deleted(run):
    writer = Writer(open_store(run))
    unused = Draft([(0, [b"weights"])]).write_frozen(writer.store)
    assert Writer(writer.store).save(1, 2).store.size(unused.name) is None


@pytest.mark.xfail(strict=True, raises=Damaged, reason="Only its own writer closes the hole.")
def test_a_restore_by_files_resumes_though_the_leader_was_killed_meanwhile(run):
    writer = Writer(store := open_store(run), keep=9).save(1)
    backup = writer.log.state
    listed = writer.save(2).log.state
    writer.train(3)
    store.delete(listed.latest.folder)
    for index in range(backup.entries, listed.entries):
        store.delete(entry_name(index))
    require_consistent(store)
    assert Writer(store).log.state.latest == backup.latest
