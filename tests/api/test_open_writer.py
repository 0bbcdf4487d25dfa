"""A TensorBoard writer that stays open while another process rewinds the run."""

import pytest

import samebits
from samebits import TensorBoard
from tests.api.test_tracking import curves
from tests.jobs import small_job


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
