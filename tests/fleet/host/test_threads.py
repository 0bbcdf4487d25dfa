"""Payloads and states are large, so none may wait for the cycle collector."""

import gc
import weakref
from contextlib import closing

import numpy as np
import pytest

from samebits.fleet.host.threads import Threads
from samebits.fleet.host.workers import Workers
from samebits.system.loop import Loop
from tests.processes import wait_for


def by_threads(loop, work, then):
    Threads(loop, "test", 1).run(work, then)


def by_workers(loop, work, then):
    workers = Workers(loop, 1, loop.throw)
    workers.then(workers.sums.submit(work), then)


@pytest.mark.parametrize("run", [by_threads, by_workers])
def test_a_result_goes_once_it_has_been_used(run):
    results = []
    gc.disable()
    try:
        with closing(Loop()) as loop:
            run(loop, lambda: np.zeros(1), lambda result: results.append(weakref.ref(result)))
            loop.run(lambda: results)
        wait_for(lambda: results[0]() is None, "the result to be freed", 5)
    finally:
        gc.enable()
