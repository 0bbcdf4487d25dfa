import math
import struct
import sys

import pytest

import samebits
from samebits import Refused, StepRecord, TensorBoard
from samebits.api.tracking import CALL, Call
from tests import jobs, needs

event_pb2 = needs.module("tensorboardX.proto.event_pb2")


@pytest.fixture(autouse=True)
def in_a_job():
    """The writers here get their steps as a host's does."""
    token = CALL.set(Call())
    yield
    CALL.reset(token)


def events(folder):
    for path in sorted(folder.glob("*tfevents*")):
        raw = path.read_bytes()
        while len(raw) >= 16 and len(raw) >= 16 + (size := struct.unpack_from("<Q", raw)[0]):
            yield event_pb2.Event.FromString(raw[12 : 12 + size])
            raw = raw[16 + size :]


def curves(folder):
    """What TensorBoard shows, on which its two readers must agree.

    For one, every start marker but the first drops its step and later ones. For the other, a point
    drops those of its own curve from its step on.
    """
    marked, starts, cut = [], 0, []
    for event in events(folder):
        if event.session_log.status == event_pb2.SessionLog.START:
            starts += 1
            marked = [point for point in marked if starts == 1 or point[1] < event.step]
        for value in event.summary.value:
            cut = [point for point in cut if point[0] != value.tag or point[1] < event.step]
            marked.append((value.tag, event.step, value.simple_value))
            cut.append(marked[-1])
    assert marked == [point for point in cut if not math.isnan(point[2])]
    return {tag: [(s, v) for t, s, v in marked if t == tag] for tag, _, _ in marked}


def record(step, loss, **more):
    return StepRecord(step, loss, loss, 100, 0.5, "", **more)


def test_redone_steps_replace_the_first_ones(tmp_path):
    with TensorBoard(tmp_path) as board:
        for step, loss in [(1, 9), (2, 8), (3, 7), (4, 6), (3, 5)]:
            board(record(step, loss))
    assert curves(tmp_path)["train/loss"] == [(1, 9), (2, 8), (3, 5)]


def test_voided_steps_go_even_if_they_never_come_again(tmp_path):
    for _ in range(2):  # Each host is told.
        with TensorBoard(tmp_path) as board:
            for step in range(1, 5):
                board(record(step, step))
            board.void(2)
        assert curves(tmp_path)["train/loss"] == [(1, 1), (2, 2)]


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


def test_every_kind_of_metric_has_its_tag_and_none_is_left_out(tmp_path):
    names = "train/accuracy", "eval/accuracy", "eval/web/loss", "grad_norm/a.0", "weight_norm/a.0"
    metrics = {name: float(value) for value, name in enumerate(names)}
    with TensorBoard(tmp_path) as board:
        board(record(1, 3.0, lr=0.25, tokens_seen=128, metrics=metrics | {"train/empty": None}))
        board(record(2, 3.0, lr=0.5, tokens_seen=256, metrics={"train/accuracy": None}))
    shown = curves(tmp_path)
    assert {name: shown[name] for name in names} == {k: [(1, v)] for k, v in metrics.items()}
    assert shown["train/lr"] == [(1, 0.25), (2, 0.5)]
    assert shown["train/tokens_seen"] == [(1, 128), (2, 256)]
    assert "train/empty" not in shown


@pytest.mark.parametrize(("again", "left"), [(8, [(3, 3), (6, 6)]), (4, [(3, 3)]), (2, None)])
def test_a_rewind_voids_held_out_losses_before_the_next_one_comes(tmp_path, again, left):
    with TensorBoard(tmp_path) as board:
        for step in range(1, 11):
            board(record(step, 1, eval_loss=None if step % 3 else step))
    with TensorBoard(tmp_path) as board:
        board(record(again, 2))
    shown = curves(tmp_path)
    assert shown.get("eval/loss") == left
    assert shown["train/loss"] == [*((step, 1) for step in range(1, again)), (again, 2)]


def test_hosts_that_share_a_folder_keep_one_file_going_whichever_leaves(tmp_path):
    hosts = [TensorBoard(tmp_path) for _ in range(3)]
    for step in range(1, 10):
        for host in hosts:
            host(record(step, step))
        if step % 3 == 0:
            hosts.pop().close()
            assert curves(tmp_path)["train/loss"] == [(n, n) for n in range(1, step + 1)]
    assert len(list(tmp_path.glob("*tfevents*"))) == 1


def timed(steps, seconds):
    return [StepRecord(step, step, 1.0, 100, seconds, "") for step in steps]


@pytest.mark.parametrize("shown", [3, 6])
@pytest.mark.parametrize("reached", [4, 9])
def test_a_host_that_wakes_erases_nothing_that_was_trained_without_it(tmp_path, shown, reached):
    """It holds steps 4 to 6, which the other may have shown before it went back to step 3."""
    paused, other = TensorBoard(tmp_path), TensorBoard(tmp_path)
    redone = timed(range(3, 12), 2.0)
    for host, records in (
        (paused, timed(range(1, 4), 1.0)),
        (other, timed(range(1, shown + 1), 1.0) + redone[: reached - 2]),
        (paused, timed(range(4, 7), 1.0)),
        (other, redone[reached - 2 : -1]),
        (paused, redone[-2:]),
    ):
        for each in records:
            host(each)
        host.close()
    seconds = [(step, 1.0 if step < 3 else 2.0) for step in range(1, 12)]
    assert curves(tmp_path)["speed/step_seconds"] == seconds


@pytest.mark.parametrize("written", [4, 6, 8])
def test_a_host_that_joins_may_write_before_the_earlier_steps_are_there(tmp_path, written):
    first, joined, records = TensorBoard(tmp_path), TensorBoard(tmp_path), timed(range(1, 11), 1.0)
    for host, some in (
        (first, records[:2]),
        (joined, records[6:8]),
        (first, records[2:written]),
        (joined, records[8:]),
        (first, records[written:6]),
    ):
        for each in some:
            host(each)
        host.close()
    assert [step for step, _ in curves(tmp_path)["train/loss"]] == list(range(1, 11))


def test_a_host_that_hears_of_a_void_late_leaves_the_redone_steps(tmp_path):
    with TensorBoard(tmp_path) as late, TensorBoard(tmp_path) as other:
        for host in (late, other):
            for each in timed(range(1, 4), 1.0):
                host(each)
            host.close()
        other.void(1)
        for each in timed(range(2, 5), 2.0):
            other(each)
        other.close()
        late.void(1)
    assert [step for step, _ in curves(tmp_path)["train/loss"]] == [1, 2, 3, 4]


def test_a_file_that_a_crash_cut_short_is_followed_by_a_new_one(tmp_path):
    with TensorBoard(tmp_path) as board:
        board(record(1, 1))
        board(record(2, 2))
    (torn,) = tmp_path.glob("*tfevents*")
    torn.write_bytes(torn.read_bytes()[:-9])
    with TensorBoard(tmp_path) as board:
        board(record(2, 2))
    assert curves(tmp_path)["train/loss"] == [(1, 1), (2, 2)]


def test_a_folder_that_fails_is_a_warning_and_is_caught_up_later(tmp_path):
    said, folder = [], tmp_path / "board"
    with TensorBoard(folder, warn=said.append) as board:
        folder.rename(tmp_path / "away")
        folder.touch()
        board(record(1, 1))
        board(record(2, 2))
        folder.unlink()
    assert len(said) == 1 and "Can't write scalars" in said[0]
    assert curves(folder)["train/loss"] == [(1, 1), (2, 2)]


@pytest.mark.slow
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


def test_a_folder_that_fails_from_the_start_is_only_a_warning(tmp_path):
    said, obstacle = [], tmp_path / "mount"
    obstacle.touch()
    with TensorBoard(obstacle / "board", warn=said.append) as board:
        board(record(1, 1))
        obstacle.unlink()
    assert len(said) == 1 and "Can't write scalars" in said[0]
    assert curves(obstacle / "board")["train/loss"] == [(1, 1)]


def test_a_writer_that_was_away_at_a_rewind_drops_the_rewound_steps(tmp_path):
    run, folder = tmp_path / "run", tmp_path / "board"
    with TensorBoard(folder) as board:
        for until in 2, 5:
            samebits.train_reference(
                jobs.TINY, run, until=until, overrides=jobs.SMALLER, on_step=board
            )
    samebits.rewind(run, 2)
    samebits.amend(run, {"optimizer.lr": 0.02})
    samebits.train_reference(None, run, until=6)
    with TensorBoard(folder) as board:
        samebits.train_reference(None, run, until=7, on_step=board)
    assert [step for step, _ in curves(folder)["train/loss"]] == [1, 2, 7]


def test_refusals(tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "tensorboardX.proto", None)
    with pytest.raises(Refused, match=r"samebits\[tensorboard\]"):
        TensorBoard(tmp_path)


@pytest.mark.slow
def test_the_log_fills_a_folder_with_each_steps_own_time_and_again_after_a_rewind(tmp_path):
    run, board, job = tmp_path / "run", tmp_path / "board", jobs.small_job()

    def filled():
        assert jobs.samebits("log", run, "--tensorboard", board).returncode == 0
        steps = samebits.committed_steps(run, timed=True)
        assert curves(board)["train/loss"] == [(x.step, pytest.approx(x.loss)) for x in steps]
        return steps

    for until in 4, 9:
        samebits.train_reference(job, run, until=until)
    steps = filled()
    times = {event.step: event.wall_time for event in events(board) if event.summary.value}
    assert times == {each.step: each.time for each in steps} and times[4] < times[5]
    samebits.rewind(run, 4)
    assert len(filled()) == 4
    refused = jobs.samebits("log", run, "--tensorboard", jobs.TINY / "board")
    assert refused.returncode == 2 and "Can't write scalars" in refused.stderr
