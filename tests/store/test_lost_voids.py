"""Which restored logs a void's note reaches, and what they do without it."""

import shutil

import pytest

import samebits
from tests.store.test_catching_up import void_after_step_4
from tests.store.test_restores import job, prepare, replace_folder, run, state_of  # noqa: F401
from tests.store.test_sweep import cut_log

# ruff: noqa: F811


@pytest.mark.parametrize(("rewound_to", "start"), [(4, 8), (5, 4)])
def test_a_void_after_a_rewind_takes_only_steps_that_both_logs_have(
    prepare, run, tmp_path, rewound_to, start
):
    for until in 4, 8:
        prepare(run, until)
    backup = shutil.copytree(run, tmp_path / "backup")
    samebits.rewind(run, rewound_to)
    prepare(run, 6)
    void_after_step_4(run)
    replace_folder(backup, run, "log")
    prepare(run)
    assert state_of(run).current.checkpoint.step == start


@pytest.mark.parametrize("newest_is_gone", [False, True])
def test_a_voided_folder_has_a_copy_of_the_note(prepare, run, newest_is_gone):
    for until in 4, 5, 6:
        prepare(run, until)
    log = void_after_step_4(run)
    cut_log(log.store, log.state.entries - 1)
    shutil.rmtree(run / "checkpoints/.voids")
    if newest_is_gone:
        shutil.rmtree(run / state_of(run).latest.folder)
    assert "It was wrong." in samebits.verify(run).problems[0]
    prepare(run)
    assert state_of(run).current.checkpoint.step == 4


def test_a_whole_log_from_before_the_wrong_steps_jumps_over_none(prepare, run, tmp_path):
    prepare(run, 1)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, 6)
    void_after_step_4(run)
    prepare(run, 10)
    replace_folder(backup, run, "log")
    prepare(run)
    assert len(samebits.committed_steps(run)) == 12
