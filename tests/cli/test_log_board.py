"""`log --tensorboard` on a folder that shows another history, or that a job is writing to."""

import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

import samebits
from samebits.api.tracking import CALL, Call
from samebits.audit import step_history
from samebits.cli import main
from tests.api.test_tracking import curves
from tests.audit.runs import make_run

pytestmark = pytest.mark.slow


def fill(run, folder, *options):
    result = CliRunner().invoke(main, ["log", str(run), "--tensorboard", str(folder), *options])
    assert result.exit_code == 0, result.output


def losses(records):
    return [(each.step, np.float32(each.loss)) for each in records]


def as_a_job(board, call, records):
    token = CALL.set(call)
    for record in records:
        board(record)
    CALL.reset(token)


@pytest.fixture
def run(tmp_path):
    return make_run(tmp_path)


@pytest.mark.parametrize("options", [("--last", "2"), ("--from", "13")])
def test_the_last_steps_are_never_joined_to_some_that_were_given_up(run, tmp_path, options):
    fill(run, board := tmp_path / "board")
    samebits.rewind(run, 4)
    samebits.amend(run, {"optimizer.lr": 0.02})
    samebits.train_reference(None, run, until=14)
    fill(run, board, *options)
    steps = samebits.committed_steps(run)
    assert curves(board)["train/loss"] == losses(steps[:4] + steps[12:])


@pytest.mark.parametrize("first", [0, 6])
def test_a_job_goes_on_after_its_folder_was_filled(run, tmp_path, monkeypatch, first):
    def while_it_trains(*arguments, **options):
        monkeypatch.undo()
        read = steps_of(*arguments, **options)
        samebits.train_reference(None, run, until=14)
        as_a_job(board, call, samebits.committed_steps(run)[first:])
        return read

    steps_of, call = step_history.steps_of, Call(str(run))
    monkeypatch.setattr(step_history, "steps_of", while_it_trains)
    with samebits.TensorBoard(folder := tmp_path / "board") as board:
        fill(run, folder)
        samebits.train_reference(None, run, until=16)
        as_a_job(board, call, samebits.committed_steps(run)[14:])
    assert curves(folder)["train/loss"] == losses(samebits.committed_steps(run))


def test_so_does_one_that_was_redoing_steps(run, tmp_path):
    call, steps = Call(str(run)), samebits.committed_steps(run)
    with samebits.TensorBoard(folder := tmp_path / "board") as board:
        as_a_job(board, call, [*steps, replace(steps[8], seconds=9.0)])
        fill(run, folder)
        samebits.train_reference(None, run, until=14)
        again = [replace(each, seconds=9.0) for each in samebits.committed_steps(run)[9:]]
        as_a_job(board, call, again)
    assert curves(folder)["train/loss"] == losses(samebits.committed_steps(run))
