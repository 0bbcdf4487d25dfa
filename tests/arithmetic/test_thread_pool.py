"""Threads steal from each other, so their shares of a job differ from one call to the next."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from samebits.arithmetic import kernels
from samebits.arithmetic.precision import Format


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


def test_two_callers_take_turns_while_the_threads_change():
    """As with `train.delay`: one thread computes gradients, and another updates weights."""
    x = np.random.default_rng(0).standard_normal((200, 256), np.float32)

    def products():
        out = np.zeros((200, 200), np.float32)
        for _ in range(8):
            kernels.matmul(out, x, x.T, addends=[out], operands=Format.INT8)
        return out.tobytes()

    def updates():
        weight, momentum = np.zeros((2, 4 * x.size), np.float32)
        rule = {"scale": 1, "lr": 0.1, "weight_decay": 0.1, "momentum": 0.9}
        for _ in range(20):
            kernels.sgd(weight, momentum, np.tile(x.ravel(), 4), None, **rule)
        return weight.tobytes()

    expected = products(), updates()
    with ThreadPoolExecutor(2) as callers:
        for threads in (3, 2, 4):
            running = callers.submit(products), callers.submit(updates)
            kernels.configure(threads=threads)
            assert tuple(each.result() for each in running) == expected
