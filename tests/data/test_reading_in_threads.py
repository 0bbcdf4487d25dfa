from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import samebits


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="Threads take turns to read classes.")
def test_a_class_may_wait_for_a_thread_that_reads_another_dataset():
    inner, _ = samebits.hold_out([{"x": [0.5]}] * 3, 1)

    class Outer:
        def __len__(self):
            return 2

        def __getitem__(self, index):
            read = pool.submit(inner.read, np.array([index]))
            return {"x": read.result(timeout=2)["x"][0]}

    with ThreadPoolExecutor(1) as pool:
        samebits.hold_out(Outer(), 1)[0].seal()
