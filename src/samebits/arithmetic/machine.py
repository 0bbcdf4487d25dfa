"""The instruction set and the threads that kernels use. Neither changes a bit.

A rank's process has one instruction set. In a user's process, each piece of work has its own, in
its own thread: an operand that one set has packed is nonsense to another.
"""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache

import numpy as np

from samebits.arithmetic import _native, float_mode
from samebits.arithmetic.precision import Format
from samebits.errors import Refused

ORACLE = "numpy"  # not an instruction set, but accepted as one: the kernels' plain definitions
MAX_THREADS = 1024

# Those whose products are compared at import, for bits and for speed, with the next best's.
_PROBED = {"avx512bf16": Format.BF16, "amx": Format.INT8, "neoni8mm": Format.INT8}
# Lines and depth. In int8 multiplying must outweigh quantizing, and the last block is ragged.
_PROBE_SHAPES = {Format.BF16: (64, 256), Format.INT8: (256, 336)}


class _Choice:
    isa: str
    threads: int
    lock = threading.RLock()


class _ThreadsChoice(threading.local):
    isa: str | None = None


_this_thread = _ThreadsChoice()


def _product_on(isa: str, operands: Format) -> tuple[float, bytes]:
    """The time and the result of a product whose bits depend on the order of its sums."""
    lines, depth = _PROBE_SHAPES[operands]
    words = np.arange(lines * depth, dtype=np.uint32) * 0x9E3779B9
    a = ((words >> 16) & 0x87FF | 0x3800).astype(np.uint16).reshape(lines, depth)
    out = np.empty((lines, lines), np.float32)
    call = _native.bind("matmul", (out, None, None, None, a, a[::-1].T), (operands, 0), (0,))
    _native.configure(_native.instruction_sets().index(isa), 1)
    start = time.perf_counter()
    call()
    return time.perf_counter() - start, out.tobytes()


def _ranked(isa: str, operands: Format, others: list[str]) -> list[str]:
    """`isa` before or after the best of the others, or left out if it gives other bits."""
    best, *rest = others
    # In turns, so that a busy moment slows both.
    turns = [(_product_on(isa, operands), _product_on(best, operands)) for _ in range(6)]
    if any(ours[1] != theirs[1] for ours, theirs in turns):
        return others
    if min(ours[0] for ours, _ in turns) < min(theirs[0] for _, theirs in turns):
        return [isa, best, *rest]
    return [best, isa, *rest]


@cache
def instruction_sets() -> tuple[str, ...]:
    """The instruction sets that work on this processor, fastest first."""
    usable: list[str] = []
    for isa in reversed(_native.instruction_sets()):
        usable = _ranked(isa, _PROBED[isa], usable) if isa in _PROBED else [isa, *usable]
    return tuple(usable)


def dropped() -> list[str]:
    """The instruction sets that this processor has, but that gave other bits in the probe."""
    return [isa for isa in _native.instruction_sets() if isa not in instruction_sets()]


def instruction_set() -> str:
    """The one that this thread uses."""
    return _this_thread.isa or _Choice.isa


def require_usable(isa: str | None, threads: int) -> None:
    usable = instruction_sets()
    if isa and isa not in (*usable, ORACLE):
        raise Refused(f"This processor can't run {isa!r} kernels. It can run: {', '.join(usable)}.")
    if not 1 <= threads <= MAX_THREADS:
        raise Refused(f"A rank can use 1 to {MAX_THREADS} threads, not {threads}.")


def configure(isa: str | None = None, threads: int = 1) -> None:
    """Chooses for a process of samebits' own. A forked child keeps only the instruction set."""
    require_usable(isa, threads)
    _Choice.isa = isa or instruction_sets()[0]
    _prefer(None)
    _set_threads(threads)


def _index(isa: str) -> int:
    return _native.instruction_sets().index(instruction_sets()[0] if isa == ORACLE else isa)


def _prefer(isa: str | None) -> None:
    _this_thread.isa = isa
    _native.prefer(_index(isa) if isa else -1)


def _set_threads(threads: int) -> None:
    _Choice.threads = threads
    _native.configure(_index(_Choice.isa), threads)
    running = {thread.name for thread in threading.enumerate()}
    for index in range(1, threads):
        if (name := f"samebits-kernels-{index}") not in running:
            threading.Thread(target=_serve, args=(index,), name=name, daemon=True).start()


def _serve(index: int) -> None:
    float_mode.reset()  # This thread outlasts whatever mode its starter had.
    _native.serve(index)


@contextmanager
def using(threads: int, isa: str | None = None) -> Iterator[None]:
    """Chooses for some work in a user's own process. No other thread's instruction set changes."""
    require_usable(isa, threads)
    earlier_isa = _this_thread.isa
    earlier_threads = _Choice.threads
    try:
        _prefer(isa or instruction_set())
        _set_threads(threads)
        yield
    finally:
        _prefer(earlier_isa)
        _set_threads(earlier_threads)


@contextmanager
def using_threads(threads: int, isa: str | None = None) -> Iterator[None]:
    """`using`, for work that is short enough to take turns with the process's kernel threads."""
    with _Choice.lock, using(threads, isa):
        yield


configure()
