"""Checking a new machine: each instruction set's bits, and its rate on one core."""

import time
from typing import NamedTuple

import numpy as np

from samebits.arithmetic import kernels, machine, oracle, selftest
from samebits.arithmetic.floats import F32
from samebits.arithmetic.precision import Format

_ROWS, _DEPTH, _COLUMNS, _LEAVES = 1024, 2048, 1024, 2
_PLAIN_ROWS = 32  # `plain` is a hundred times slower
_SAMPLED = np.s_[::29]  # the rows and columns that the definitions compute too
_RUNS = 5


class KernelCheck(NamedTuple):
    isa: str
    wrong: tuple[str, ...]  # the tests whose bits differ from the definitions'
    gflops: dict[str, float]  # of a large product in each precision, at best


def check_kernels() -> list[KernelCheck]:
    """Checks the kernels on each instruction set that this processor has.

    Jobs use the first, unless told otherwise.

    Those that the probe at import dropped come last, with no rates.
    """
    found = []
    for isa in machine.instruction_sets():
        with machine.using_threads(1, isa):
            found.append(_check(isa))
    return found + [KernelCheck(isa, ("the probe at import",), {}) for isa in machine.dropped()]


def _check(isa: str) -> KernelCheck:
    random = np.random.default_rng(0)
    a = random.standard_normal((_PLAIN_ROWS if isa == "plain" else _ROWS, _DEPTH), F32)
    b = random.standard_normal((_DEPTH, _COLUMNS), F32)
    out = np.empty((len(a), _COLUMNS), F32)
    wrong, gflops = selftest.wrong_answers(), {}
    for operands in Format:
        name = operands.name.lower()
        call = kernels.matmul.bind(out, a, b, _LEAVES, operands=operands)
        gflops[name] = 2e-9 * _DEPTH * out.size / min(_seconds(call) for _ in range(_RUNS))
        sampled = out[_SAMPLED, _SAMPLED]
        expected = np.empty_like(sampled)
        oracle.matmul(expected, a[_SAMPLED], b[:, _SAMPLED], _LEAVES, operands=operands)
        if sampled.tobytes() != expected.tobytes():
            wrong.append(f"a large product in {name}")
    return KernelCheck(isa, tuple(wrong), gflops)


def _seconds(call: kernels.Call) -> float:
    start = time.perf_counter()
    call()
    return time.perf_counter() - start
