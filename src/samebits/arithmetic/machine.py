"""The instruction set and the threads that this process's kernels use. Neither changes a bit."""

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
    """The one in use."""
    return _Choice.isa


def require_usable(isa: str | None, threads: int) -> None:
    usable = instruction_sets()
    if isa and isa not in (*usable, ORACLE):
        raise Refused(f"This processor can't run {isa!r} kernels. It can run: {', '.join(usable)}.")
    if not 1 <= threads <= MAX_THREADS:
        raise Refused(f"A rank can use 1 to {MAX_THREADS} threads, not {threads}.")


def configure(isa: str | None = None, threads: int = 1) -> None:
    """Chooses for this process. A forked child keeps the instruction set, with one thread."""
    usable = instruction_sets()
    isa = isa or usable[0]
    require_usable(isa, threads)
    _Choice.isa, _Choice.threads = isa, threads
    _native.configure(
        _native.instruction_sets().index(usable[0] if isa == ORACLE else isa), threads
    )
    running = {thread.name for thread in threading.enumerate()}
    for index in range(1, threads):
        if (name := f"samebits-kernels-{index}") not in running:
            threading.Thread(target=_serve, args=(index,), name=name, daemon=True).start()


def _serve(index: int) -> None:
    float_mode.reset()  # This thread outlasts whatever mode its starter had.
    _native.serve(index)


@contextmanager
def using_threads(threads: int, isa: str | None = None) -> Iterator[None]:
    """For work in a user's own process, which has one set of these threads for all callers."""
    with _Choice.lock:
        before = _Choice.isa, _Choice.threads
        configure(isa or _Choice.isa, threads)
        try:
            yield
        finally:
            configure(*before)


configure()
