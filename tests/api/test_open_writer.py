"""A TensorBoard writer that stays open while another process rewinds the run."""

import pytest

import samebits
from samebits import TensorBoard
from samebits.api.training import listener
from tests.api.test_tracking import curves, record
from tests.jobs import small_job


@pytest.mark.slow
@pytest.mark.parametrize("hosts", [False, True])
def test_it_goes_on_after_another_has_redone_its_last_step(tmp_path, hosts):
    job, run, folder = small_job(), tmp_path / "run", tmp_path / "board"

    def train(board, until):
        options = {"until": until, "on_step": lambda record: board(record)}
        if hosts:
            samebits.train(job, run, ranks=1, **options)
        else:
            samebits.train_reference(job, run, **options)
        board.close()

    notebooks = TensorBoard(folder)
    train(notebooks, 2)
    samebits.rewind(run, 0)
    train(TensorBoard(folder), 2)
    train(notebooks, 4)
    assert [step for step, _ in curves(folder)["train/loss"]] == [1, 2, 3, 4]


def test_curves_that_are_filled_from_a_log_again_get_its_redone_steps(tmp_path):
    for losses in [9, 8, 7], [9, 5, 4, 3]:
        with TensorBoard(tmp_path) as board:
            for step, loss in enumerate(losses, 1):
                board(record(step, loss))
    assert curves(tmp_path)["train/loss"] == [(1, 9), (2, 5), (3, 4), (4, 3)]


def test_a_step_is_written_at_once_since_a_kill_may_follow(tmp_path):
    board = TensorBoard(tmp_path)
    for step in 1, 2, 3:
        board(record(step, step))
    assert curves(tmp_path)["train/loss"] == [(1, 1), (2, 2), (3, 3)]


def test_a_host_that_wakes_hands_on_its_held_steps_as_late_ones(tmp_path):
    with TensorBoard(tmp_path) as paused, TensorBoard(tmp_path) as other:
        late, going = listener(paused, None), listener(other, None)
        for deliver, steps, loss in (late, [1, 2], 9), (going, [2, 3, 4, 5], 5), (late, [3], 9):
            for step in steps:
                deliver(record(step, loss))
    assert curves(tmp_path)["train/loss"] == [(1, 9), (2, 5), (3, 5), (4, 5), (5, 5)]
