"""Every rank computes on the script's rows, and hosts whose scripts differ commit nothing."""

import copy
import mmap
import os
import pickle
import sqlite3
import subprocess
import sys
import time
from collections import Counter
from contextlib import closing

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.data import as_dataset
from samebits.job.step_rows import step_rows
from samebits.training.spawn import run_ranks
from tests.frozen.callers_rows import Line, digests
from tests.jobs import ROOT

INTEGER = {"gradients": "integer"}
BUFFER = mmap.mmap(-1, 8)


class Layers(nn.Sequential):
    """It has a hidden matrix for Muon, which a delay needs."""

    def __init__(self):
        super().__init__(nn.Linear(2, 8), nn.Linear(8, 8), nn.Linear(8, 1))

    def forward(self, batch):
        return nn.mse_loss(super().forward(batch["x"]), batch["y"])


class Stated:
    fingerprint = "v1"

    def __init__(self, rows, changed=()):
        self.rows, self.changed = rows, changed

    def __len__(self):
        return self.rows

    def __getitem__(self, index):
        return {"x": [index / self.rows, float(index in self.changed)], "y": [0.5]}


class Forgetful(Stated):
    def __reduce__(self):
        return Forgetful, (self.rows,)


class Buffered(Stated):
    """Keeps its last row in the buffer. Each process knows which it has put there."""

    held = None

    def __getitem__(self, index):
        if Buffered.held is not None and BUFFER[0] != Buffered.held:
            index = BUFFER[0]  # Another process has written there.
        Buffered.held = BUFFER[0] = index
        return super().__getitem__(index)


def records(run):
    return [(each.digest, each.row_hash) for each in samebits.committed_steps(run)]


def read_by_ranks(dataset, *rows):
    return run_ranks([2], int, lambda *_: dataset.read(np.array(rows))["x"].tolist())


@pytest.fixture(params=["fork", "spawn"])
def either_start(request, monkeypatch):
    monkeypatch.setattr("samebits.transport.pipes._may_fork", lambda: request.param == "fork")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("recipe", "stages"),
    [({}, 1), (INTEGER, 1), (INTEGER | {"delay": 1}, 1), (INTEGER, 2)],
    ids=["tree", "integer", "delay", "stages"],
)
def test_a_row_that_a_copy_would_lose_is_trained_on(tmp_path, recipe, stages):
    """No sample has row 3."""
    train = samebits.Train(5, 20, leaf_rows=2, **recipe)
    job = samebits.Job(Layers(), Forgetful(100, [3]), train, samebits.Optimizer(kind="muon"))
    samebits.train_reference(job, tmp_path / "one")
    layout = {"layout.stages": stages}
    samebits.train(job, tmp_path / "run", ranks=3, hosts=2, tp=1, overrides=layout)
    assert records(tmp_path / "run") == records(tmp_path / "one")
    hashes = [step_rows(job, step).hash for step in range(1, 6)]
    assert [hash for _, hash in records(tmp_path / "run")] == hashes and len(set(hashes)) == 5


@pytest.mark.usefixtures("either_start")
def test_only_the_scripts_own_thread_reads_a_class():
    class FromDatabase(Stated):
        """It can't be pickled, and its connection refuses every other thread."""

        def __getitem__(self, index):
            (value,) = database.execute("select ?", [index]).fetchone()
            return {"x": [value, os.getpid()]}

    with closing(sqlite3.connect(":memory:")) as database:
        assert read_by_ranks(as_dataset(FromDatabase(9)), 7) == [[[7, os.getpid()]]] * 2


@pytest.mark.usefixtures("either_start")
@pytest.mark.parametrize("error", [ZeroDivisionError, SystemExit])
def test_an_error_of_the_class_reaches_the_rank_with_its_traceback(error):
    class Failing(Stated):
        def __getitem__(self, index):
            if index == 3:
                raise error
            return super().__getitem__(index)

    with pytest.raises(samebits.SamebitsError, match=rf"(?s)in __getitem__.*{error.__name__}"):
        read_by_ranks(as_dataset(Failing(100)), 3)


def test_no_row_gets_the_answer_that_a_failed_read_left_unread():
    answers, failures = [], [TimeoutError]

    class Asking(Stated):
        def __getitem__(self, index):
            answers.append(index)
            if index == 3 and failures:
                raise failures.pop()
            return super().__getitem__(answers.pop(0))

    dataset = as_dataset(Asking(100))
    dataset.seal()
    with pytest.raises(TimeoutError):
        dataset.read(np.array([3]))
    with pytest.raises(samebits.Refused, match="has changed"):
        dataset.read(np.array([4]))


@pytest.mark.parametrize("copied", [copy.deepcopy, lambda x: pickle.loads(pickle.dumps(x))])
def test_a_users_copy_of_a_dataset_has_its_own_object(copied):
    items = Stated(4)
    other = copied(as_dataset(items))
    items.changed = [2]
    assert read_by_ranks(other, 2) == [[[0.5, 0.0]]] * 2


@pytest.mark.slow
def test_a_host_reads_each_row_once_for_all_its_ranks(tmp_path):
    reads = Counter()

    class Counted(Stated):
        def __getitem__(self, index):
            reads[index] += 1
            return super().__getitem__(index)

    job = samebits.Job(Line(), Counted(10**6), samebits.Train(4, 8, leaf_rows=1))
    samebits.train(job, tmp_path, ranks=3, tp=1)
    last = [row.number for row in samebits.rows(tmp_path, 4, job=job)]
    assert {reads[row] for row in last} == {2}  # The listing has read them again.


@pytest.mark.slow
def test_rows_that_keep_coming_may_take_longer_than_the_watchdog(tmp_path):
    class Slow(Stated):
        pauses = 0

        def __getitem__(self, index):
            if self.pauses:
                self.pauses -= 1
                time.sleep(0.5)
            return super().__getitem__(index)

    def slow_down(record):
        items.pauses += 40 * (record.step == 1)

    items = Slow(10**6)
    job = samebits.Job(Line(), items, samebits.Train(20, 40))
    settings = {"cluster.watchdog": 8, "checkpoint.every": 1}
    samebits.train(job, tmp_path, ranks=1, on_step=slow_down, overrides=settings)
    assert not items.pauses and len(samebits.status(tmp_path).generations) == 1


HANGS = """
import os, signal, sys, threading
from tests.data.test_ranks_rows import Line, Stated, samebits
class Hangs(Stated):
    is_armed = False
    def __getitem__(self, index):
        if self.is_armed:
            {first}
            threading.Event().wait()
        return super().__getitem__(index)
items = Hangs(1000)
def arm(record):
    items.is_armed |= record.step == 3
job = samebits.Job(Line(), items, samebits.Train(10**6, 2))
overrides = {{"cluster.watchdog": {watchdog}}}
try:
    samebits.train(job, sys.argv[1], ranks=1, on_step=arm, overrides=overrides)
except samebits.SamebitsError as error:
    sys.exit(str(error))
"""


def hanging(run, first, watchdog):
    line = [sys.executable, "-c", HANGS.format(first=first, watchdog=watchdog), run]
    return subprocess.run(line, cwd=ROOT, capture_output=True, text=True, check=False)


@pytest.mark.slow
def test_a_read_that_hangs_ends_the_job_and_the_call(tmp_path):
    done = hanging(tmp_path, "pass", watchdog=5)
    assert done.returncode == 1 and "stuck" in done.stderr, done.stderr


@pytest.mark.slow
def test_a_stop_during_a_read_that_hangs_saves_and_returns(tmp_path):
    done = hanging(tmp_path, "os.kill(os.getpid(), signal.SIGTERM)", watchdog=600)
    assert done.returncode == 75, done.stderr
    assert samebits.status(tmp_path).saved >= 3


def test_rows_of_a_large_class_are_compared_now_and_then():
    dataset = as_dataset(items := Stated(10**6))
    dataset.seal()
    items.changed = range(10**6)
    with pytest.raises(samebits.Refused, match="has changed"):
        dataset.read(np.arange(1, 17))


def test_a_restart_finds_a_changed_row_of_the_sample(tmp_path):
    def job(*changed):
        return samebits.Job(Line(), Stated(16, changed), samebits.Train(2, 2))

    samebits.train_reference(job(), tmp_path, until=1)
    with pytest.raises(samebits.Refused, match="other rows"):
        samebits.train_reference(job(3), tmp_path)


@pytest.mark.slow
def test_another_changed_row_passes_a_restart_and_a_replay_names_its_step(tmp_path):
    """Only a read of every row would find it, which a fingerprint is there to spare."""

    def job(*changed):
        return samebits.Job(Line(), Stated(1000, changed), samebits.Train(3, 2))

    samebits.train(job(), tmp_path, ranks=1, until=2)
    other = job(samebits.rows(tmp_path, 2, job=job())[0].number)
    samebits.train_reference(other, tmp_path)
    found = samebits.replay(tmp_path, job=other, ranks=1).difference
    assert (found.kind, found.step) == ("data", 2) and "other rows" in found.detail


def test_a_replay_names_the_step_that_a_runs_first_machine_misread(tmp_path):
    def job(misread):
        return samebits.Job(Line(), Stated(4, misread), samebits.Train(2, 2))

    samebits.train_reference(job([3]), tmp_path)
    step = 1 if 3 in [row.number for row in samebits.rows(tmp_path, 1, job=job([3]))] else 2
    for brought in {"job": job([])}, {"data": job([]).data, "plain": True}:
        found = samebits.replay(tmp_path, **brought).difference
        assert (found.kind, found.step) == ("data", step)
        assert "the one that began the run" in found.detail


def test_a_replay_is_refused_for_a_sampled_row_that_none_of_its_steps_read(tmp_path):
    def job(misread):
        return samebits.Job(Line(), Stated(10**6, misread), samebits.Train(2, 2))

    samebits.train_reference(job([0]), tmp_path)
    with pytest.raises(samebits.Refused, match=r"No replayed step.*other rows"):
        samebits.replay(tmp_path, job=job([]), plain=True)


def test_a_start_reads_only_the_sample_and_the_rows_of_its_steps(tmp_path):
    read = set()

    class Watched(Stated):
        def __getitem__(self, index):
            read.add(index)
            return super().__getitem__(index)

    samebits.train_reference(samebits.Job(Line(), Watched(1000), samebits.Train(2, 2)), tmp_path)
    assert len(read) <= 16 + 2 * 2


def test_ranks_do_not_share_a_datasets_buffer(tmp_path):
    job = samebits.Job(Line(), Buffered(200), samebits.Train(4, 4, leaf_rows=1))
    samebits.train_reference(job, tmp_path / "one")
    samebits.train(job, tmp_path / "run", ranks=2, tp=1)
    assert digests(tmp_path / "run") == digests(tmp_path / "one")
    assert samebits.replay(tmp_path / "run", job=job, ranks=2, tp=1).ok
