"""Known issues of the store. Each test passes once its issue is fixed."""

import shutil

import pytest

import samebits
from tests.frozen import format4
from tests.store.test_recover import older_backup  # noqa: F401
from tests.store.test_restores import job, prepare, run, spoil, state_of  # noqa: F401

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
