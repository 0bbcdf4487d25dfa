"""`recover` with no options, as a refusal advises it, gives up nothing without saying so."""

from contextlib import suppress

import pytest

import samebits
from samebits.errors import Damaged, Refused
from tests.store.restores.test_catching_up import restore_step_1_beside_linked_checkpoints
from tests.store.restores.test_lost_voids import lose_a_void_of_another_history
from tests.store.restores.test_restores import (  # noqa: F401
    backup_at,
    files_of,
    job,
    prepare,
    replace_folder,
    run,
    state_of,
)

# ruff: noqa: F811


def test_it_tells_of_an_amendment_that_only_partial_checkpoints_have(prepare, job, run, tmp_path):
    backup = backup_at(job, run, 2, tmp_path / "backup", until=5)
    samebits.amend(run, {"train.batch": 4})
    prepare(run, 10)
    replace_folder(run, backup, "checkpoints")
    for step in 8, 10:
        max(path for path in files_of(backup, [step]) if path.suffix == ".shard").unlink()
    recovery = samebits.recover(backup)
    assert recovery.step == 5
    assert any("amend" in line.lower() for line in recovery.changes), recovery


@pytest.mark.parametrize("parted_by", ["a rewind", "an older log"])
def test_a_void_in_another_history_does_not_make_it_start_over(
    prepare, job, run, tmp_path, parted_by
):
    lose_a_void_of_another_history(prepare, job, run, tmp_path, parted_by)
    with suppress(Damaged, Refused):  # It may ask for a step.
        samebits.recover(run)
    assert state_of(run).saved > 0


def test_it_undoes_no_rewind_that_could_mark_no_linked_checkpoint(prepare, run, tmp_path):
    restore_step_1_beside_linked_checkpoints(prepare, run, tmp_path)
    samebits.rewind(run, 0)
    assert samebits.recover(run).step == 0
