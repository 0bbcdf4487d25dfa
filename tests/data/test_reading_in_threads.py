"""A class may read another, through what `hold_out` or `Mixture` made of it, in any thread."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

import samebits
from samebits.data import as_dataset
from tests.frozen.callers_rows import Hashed, Line, digests

FORMS = {
    "hold_out": lambda items: samebits.hold_out(items, 1)[0],
    "Mixture": lambda items: samebits.Mixture(one=(items, 1)),
}


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("in_a_thread", [True, False])
@pytest.mark.parametrize(("release", "threads"), [("this", 1), ("0.3.0", 2)])
def test_an_inner_class_has_the_threads_of_the_one_that_reads_it(
    form, in_a_thread, release, threads
):
    inner = FORMS[form](Hashed())

    class Outer:
        def __len__(self):
            return 2

        def __getitem__(self, index):
            rows = np.array([index])
            batch = pool.submit(inner.read, rows).result(20) if in_a_thread else inner.read(rows)
            return {"x": batch["x"][0]}

    with threadpool_limits(2, "blas"), ThreadPoolExecutor(1) as pool:
        outer = as_dataset(Outer())
        outer = outer if release == "this" else outer.as_the_callers()
        outer.seal()
        assert outer.read(np.arange(2))["x"][:, 1].tolist() == [threads] * 2
        assert Hashed()[0]["x"][1] == 2


class InThreads:
    """Each row waits for two reads, which overlap."""

    def __init__(self, inner):
        self.inner = inner

    def __len__(self):
        return len(self.inner)

    def __getitem__(self, index):
        pool = ThreadPoolExecutor(2)
        reads = [pool.submit(self.inner.read, np.array([index])) for _ in range(2)]
        pool.shutdown(wait=False)
        first, second = (each.result(20) for each in reads)
        return {name: np.maximum(first[name][0], second[name][0]) for name in first}


@pytest.mark.slow
def test_it_trains_as_the_inner_class_does(tmp_path):
    inner = FORMS["hold_out"](Hashed())
    with threadpool_limits(2, "blas"):
        plain, nested = (
            samebits.Job(Line(), x, samebits.Train(4, 2)) for x in (inner, InThreads(inner))
        )
        samebits.train_reference(plain, tmp_path / "plain")
        samebits.train_reference(nested, tmp_path / "nested", until=2)
        samebits.train(nested, tmp_path / "nested", ranks=1)
        assert Hashed()[0]["x"][1] == 2
    assert digests(tmp_path / "nested") == digests(tmp_path / "plain")


def test_another_job_still_waits_for_its_turn():
    armed, other_read, overlapped = Event(), Event(), []

    class Noted(Hashed):
        def __getitem__(self, index):
            other_read.set()
            return super().__getitem__(index)

    class Starting(Hashed):
        def __getitem__(self, index):
            if index == 1 and not armed.is_set():
                armed.set()
                other_read.clear()
                pool.submit(other.seal)
                overlapped.append(other_read.wait(0.5))
            return super().__getitem__(index)

    other = samebits.Job(Line(), Noted(), samebits.Train(4, 2))
    with ThreadPoolExecutor(1) as pool:
        samebits.Job(Line(), Starting(), samebits.Train(4, 2)).seal()
    assert (overlapped, other_read.is_set()) == ([False], True)
