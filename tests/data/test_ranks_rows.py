"""Every rank reads the rows that the script would, or is refused before it uses others."""

import mmap
import tempfile
from functools import partial
from multiprocessing.sharedctypes import RawArray

import numpy as np
import pytest

import samebits
from samebits.data import as_dataset
from samebits.system import processes, shared
from samebits.system.shared_maps import make_private, shared_maps
from tests.frozen.callers_rows import Line, digests

BUFFER = mmap.mmap(-1, 8)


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


def in_a_fork(work):
    def main(parent):
        try:
            work()
            parent.sendall(b"done")
        except samebits.Refused as refusal:
            parent.sendall(str(refusal).encode())

    child = processes.fork("test", main)
    with child.sock:
        said = child.sock.recv(4096).decode()
    child.end()
    return said


UNSAMPLED = partial(pytest.mark.xfail, strict=True, reason="only 16 rows are compared")


@pytest.mark.parametrize(
    ("rows", "changed"),
    [
        (16, [3]),
        (10**6, range(10**6)),
        pytest.param(100, [3], marks=UNSAMPLED(raises=AssertionError)),
    ],
)
def test_a_fork_that_has_lost_a_setting_is_refused(rows, changed):
    dataset = as_dataset(Forgetful(rows, changed))
    dataset.seal()
    assert "__getstate__" in in_a_fork(lambda: dataset.read(np.array([3])))


def test_rows_of_a_large_class_are_compared_now_and_then():
    dataset = as_dataset(items := Stated(10**6))
    dataset.seal()
    items.changed = range(10**6)
    with pytest.raises(samebits.Refused, match="has changed"):
        dataset.read(np.arange(1, 17))


@pytest.mark.parametrize(
    "rows", [16, pytest.param(1000, marks=UNSAMPLED(raises=pytest.fail.Exception))]
)
def test_a_restart_finds_one_changed_row(tmp_path, rows):
    def job(*changed):
        return samebits.Job(Line(), Stated(rows, changed), samebits.Train(2, 2))

    samebits.train_reference(job(), tmp_path, until=1)
    with pytest.raises(samebits.Refused, match="other rows"):
        samebits.train_reference(job(3), tmp_path)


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


def test_a_fork_gets_its_own_copy_of_each_map_but_for_those_of_samebits():
    with tempfile.TemporaryFile() as file:
        file.truncate(8)
        maps = mmap.mmap(-1, 8), mmap.mmap(file.fileno(), 8), RawArray("B", 8)
    arrays = [*(np.frombuffer(each, np.uint8) for each in maps), shared.array(8, np.uint8)]
    for each in arrays:
        each[0] = 1

    def write():
        make_private(shared_maps())
        total = sum(each[0] for each in arrays)
        for each in arrays:
            each[0] = total

    assert in_a_fork(write) == "done"
    assert [each[0] for each in arrays] == [1, 1, 1, 4]
