import struct
import sys

import pytest

import samebits
from samebits import Refused, StepRecord, TensorBoard
from tests import jobs, needs

event_pb2 = needs.module("tensorboardX.proto.event_pb2")


def curves(folder):
    """What TensorBoard shows: every start marker but the first drops its step and later ones."""
    shown, starts = [], 0
    for path in sorted(folder.iterdir()):
        raw = path.read_bytes()
        while raw:
            (size,) = struct.unpack_from("<Q", raw)
            event, raw = event_pb2.Event.FromString(raw[12 : 12 + size]), raw[16 + size :]
            if event.session_log.status == event_pb2.SessionLog.START:
                starts += 1
                shown = [point for point in shown if starts == 1 or point[1] < event.step]
            shown += [(value.tag, event.step, value.simple_value) for value in event.summary.value]
    return {tag: [(s, v) for t, s, v in shown if t == tag] for tag, _, _ in shown}


def record(step, loss, **more):
    return StepRecord(step, loss, loss, 100, 0.5, "", **more)


def test_redone_steps_replace_the_first_ones(tmp_path):
    with TensorBoard(tmp_path) as board:
        for step, loss in [(1, 9), (2, 8), (3, 7), (4, 6), (3, 5)]:
            board(record(step, loss))
    assert curves(tmp_path)["train/loss"] == [(1, 9), (2, 8), (3, 5)]


def test_writers_opened_within_a_second_keep_their_order(tmp_path):
    for first in (1, 2, 3):
        with TensorBoard(tmp_path) as board:
            for step in range(first, first + 3):
                board(record(step, first))
    assert curves(tmp_path)["train/loss"] == [(1, 1), (2, 2), (3, 3), (4, 3), (5, 3)]


def test_a_skipped_step_has_no_loss_and_an_evaluated_one_has_two(tmp_path):
    with TensorBoard(tmp_path) as board:
        board(record(1, None, skipped=True))
        board(record(2, 3.0, eval_loss=4.0))
    shown = curves(tmp_path)
    assert shown["train/skipped"] == [(1, 1), (2, 0)]
    assert (shown["train/loss"], shown["eval/loss"]) == ([(2, 3)], [(2, 4)])
    assert shown["speed/tokens_per_second"] == [(1, 200), (2, 200)]


def test_the_command_shows_the_logs_history_after_a_rewind(tmp_path):
    run, board = tmp_path / "run", tmp_path / "board"
    train = ["train", jobs.TINY, "--run", run, "--ranks", 2, "--tensorboard", board]
    train += [f"--set={key}={value}" for key, value in jobs.SMALLER.items()]
    assert jobs.samebits(*train, "--until", 4).returncode == 0
    assert jobs.samebits(*train, "--until", 9).returncode == 0
    samebits.rewind(run, 4)
    assert jobs.samebits(*train, "--until", 6).returncode == 0
    logged = [(each.step, pytest.approx(each.loss)) for each in samebits.committed_steps(run)]
    assert len(logged) == 6
    assert curves(board)["train/loss"] == logged


def test_refusals(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    with pytest.raises(Refused, match="Can't write scalars"):
        TensorBoard(tmp_path / "file" / "board")
    monkeypatch.setitem(sys.modules, "tensorboardX.proto", None)
    with pytest.raises(Refused, match=r"samebits\[tensorboard\]"):
        TensorBoard(tmp_path)
