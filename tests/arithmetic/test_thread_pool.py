"""Threads steal from each other, so their shares of a job differ from one call to the next."""

import numpy as np
import pytest

from samebits.arithmetic import kernels


@pytest.mark.parametrize(
    ("threads", "rows", "columns"), [(2, 999, 90), (3, 40, 2001), (4, 600, 601)]
)
def test_moving_shares_cover_each_output_once(threads, rows, columns):
    random = np.random.default_rng(0)
    a, b = (random.standard_normal(shape, np.float32) for shape in [(rows, 700), (700, columns)])

    def accumulated():
        out = np.zeros((rows, columns), np.float32)
        for _ in range(30):
            kernels.matmul(out, a, b, addends=[out])
            kernels.add(out, [out, np.ones_like(out)])
        return out.tobytes()

    try:
        kernels.configure()
        expected = accumulated()
        kernels.configure(threads=threads)
        assert accumulated() == expected
    finally:
        kernels.configure()
