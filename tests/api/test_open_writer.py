"""A TensorBoard writer that stays open while another process rewinds the run."""

import pytest

from samebits import TensorBoard
from tests.api.test_tracking import curves, record


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It is taken for a paused host's.")
def test_it_goes_on_after_another_has_redone_its_last_step(tmp_path):
    with TensorBoard(tmp_path) as board:
        for step in (1, 2):
            board(record(step, 1.0))
        board.close()
        with TensorBoard(tmp_path) as other:
            other(record(2, 2.0))
        board(record(3, 3.0))
    assert len(curves(tmp_path)["train/loss"]) == 3
