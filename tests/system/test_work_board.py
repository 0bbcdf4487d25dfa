"""Ranks that wait compute blocks of each other's kernel calls."""

import ctypes
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from samebits.arithmetic import kernels
from samebits.system import shared
from samebits.training.spawn import run_ranks

SHAPES = [(999, 700), (700, 301), (999, 301)]


def for_the_counter(counters):
    counters.wait(1, 1)


def for_a_thread(counters):
    with ThreadPoolExecutor(1) as thread:
        shared.result_of(thread.submit(for_the_counter, counters))


def beside_waiting_ranks(function, threads=1, on_thief=lambda: None, waits=for_the_counter):
    """`function(a, b, out)` on rank 0, for shared arrays, while two other ranks wait for it."""

    def prepare(host):
        board = shared.WorkBoard(3)
        with board.recording():
            arrays = [shared.array(shape, np.float32) for shape in SHAPES]
        for seed, x in enumerate(arrays):
            x[...] = np.random.default_rng(seed).standard_normal(x.shape)
        return board, arrays, shared.Counters(2)

    def work(host, rank, memory, process):
        board, arrays, counters = memory
        board.join(rank)
        if rank:
            on_thief()
            counters.add(0)
            return waits(counters)
        counters.wait(0, 2)
        kernels.configure(threads=threads)
        result = function(*arrays)
        counters.add(1)
        return result

    return run_ranks([3], prepare, work)[0]


def round_toward_zero():
    """So that what this rank computes can be told apart. The first number is x86's."""
    assert 0 in map(ctypes.CDLL("libm.so.6").fesetround, (0xC00, 0xC00000))


def product(a, b, out):
    kernels.matmul(out, a, b)
    return out.tobytes()


@pytest.mark.parametrize("threads", [1, 3])
@pytest.mark.parametrize(("columns", "rounds"), [(301, 30), (5, 6)], ids=["large", "narrow"])
def test_each_output_is_computed_once(threads, columns, rounds):
    def accumulated(a, b, out):
        for _ in range(rounds):
            kernels.matmul(out[:, :columns], a, b[:, :columns], addends=[out[:, :columns]])
            kernels.add(a, [a, a])
        return out.tobytes()

    def both_ways(*arrays):
        return accumulated(*map(np.copy, arrays)), accumulated(*arrays)

    private, offered = beside_waiting_ranks(both_ways, threads)
    assert offered == private


@pytest.mark.parametrize("waits", [for_the_counter, for_a_thread])
def test_blocks_are_stolen_only_from_calls_on_shared_memory(waits):
    def work(a, b, out):
        alone = product(a.copy(), b.copy(), out.copy())
        assert any(product(a, b, out) != alone for _ in range(10_000))
        return {product(a, b.copy(), out) for _ in range(20)} == {alone}

    assert beside_waiting_ranks(work, on_thief=round_toward_zero, waits=waits)


def test_a_thread_s_result_or_error_comes_back():
    with ThreadPoolExecutor(1) as thread:
        assert shared.result_of(thread.submit(abs, -3)) == 3
        with pytest.raises(ZeroDivisionError):
            shared.result_of(thread.submit(divmod, 1, 0))
