"""The instruction set and the threads that this process's kernels use. Neither changes a bit."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache

import numpy as np

from samebits.arithmetic import _native
from samebits.errors import Refused

ORACLE = "numpy"  # not an instruction set, but accepted as one: the kernels' plain definitions
MAX_THREADS = 1024


class _Choice:
    isa: str
    threads: int
    lock = threading.RLock()


def _product_on(isa: str) -> tuple[float, bytes]:
    """The time and the result of a bfloat16 product whose bits depend on the order of its sums."""
    words = np.arange(64 * 256, dtype=np.uint32) * 0x9E3779B9
    a = ((words >> 16) & 0x87FF | 0x3800).astype(np.uint16).reshape(64, 256)
    out = np.empty((64, 64), np.float32)
    call = _native.bind("matmul", (out, None, None, None, a, a[::-1].T), (1, 0), (0,))
    _native.configure(_native.instruction_sets().index(isa), 1)
    start = time.perf_counter()
    call()
    return time.perf_counter() - start, out.tobytes()


@cache
def instruction_sets() -> tuple[str, ...]:
    """Those that work on this processor, fastest first.

    VDPBF16PS is left out unless it gives the bits of FMA, and comes second where it is slower.
    """
    first, *rest = _native.instruction_sets()
    if first != "avx512bf16":
        return (first, *rest)
    # In turns, so that a busy moment slows both.
    turns = [(_product_on(first), _product_on(rest[0])) for _ in range(6)]
    (seconds, bits), (fma_seconds, fma_bits) = map(min, zip(*turns, strict=True))
    if bits != fma_bits:
        return tuple(rest)
    return (first, *rest) if seconds < fma_seconds else (rest[0], first, *rest[1:])


def instruction_set() -> str:
    """The one in use."""
    return _Choice.isa


def configure(isa: str | None = None, threads: int = 1) -> None:
    """Chooses for this process. A forked child keeps the instruction set, with one thread."""
    usable = instruction_sets()
    isa = isa or usable[0]
    if isa not in (*usable, ORACLE):
        raise Refused(f"This processor can't run {isa!r} kernels. It can run: {', '.join(usable)}.")
    if not 1 <= threads <= MAX_THREADS:
        raise Refused(f"A rank can use 1 to {MAX_THREADS} threads, not {threads}.")
    _Choice.isa, _Choice.threads = isa, threads
    _native.configure(
        _native.instruction_sets().index(usable[0] if isa == ORACLE else isa), threads
    )
    running = {thread.name for thread in threading.enumerate()}
    for index in range(1, threads):
        if (name := f"samebits-kernels-{index}") not in running:
            threading.Thread(target=_native.serve, args=(index,), name=name, daemon=True).start()


@contextmanager
def using_threads(threads: int) -> Iterator[None]:
    """For work in a user's own process, which has one set of these threads for all callers."""
    with _Choice.lock:
        before = _Choice.threads
        configure(_Choice.isa, threads)
        try:
            yield
        finally:
            configure(_Choice.isa, before)


configure()
