"""The instruction peak of an x86-64 core, measured while the other given cores are busy too."""

import ctypes
import os
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

PER_ROUND, ROUNDS = 24, 1 << 21
# Of one instruction.
FLOPS = {"avx2_fp32": 16, "avx512_fp32": 32, "avx512_bf16": 64, "avx512_int8": 128}


def _fact(name: str) -> str:
    found = re.search(rf"^{name}\s*: (.*)", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    return found[1] if found else "?"


def processor() -> str:
    return f"{_fact('model name')} (family {_fact('cpu family')}, model {_fact('model')})"


@cache
def _library() -> ctypes.CDLL:
    with tempfile.TemporaryDirectory() as folder:
        source, built = Path(__file__).with_suffix(".c"), f"{folder}/peak.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", source, "-o", built], check=True)
        return ctypes.CDLL(built)


def peak(cores: Sequence[int], precision: str, isa: str | None = None) -> float:
    """GFLOP/s a core, with the best instruction that `isa` has for `precision`; NaN if unknown."""
    flags = _fact("flags").split()
    if "avx2" not in flags:
        return float("nan")
    wide = "avx512f" in flags and isa != "avx2"
    pairs = wide and precision == "bf16" and "avx512_bf16" in flags
    loop = "avx512_bf16" if pairs else "avx512_fp32" if wide else "avx2_fp32"
    if precision == "int8":
        if not wide or isa == "avx512" or "avx512_vnni" not in flags:
            return float("nan")
        loop = "avx512_int8"
    spin = getattr(_library(), loop)

    def rate(core: int) -> float:
        os.sched_setaffinity(0, {core})
        began, calls = time.perf_counter(), 0
        while (seconds := time.perf_counter() - began) < 0.3:
            spin(ctypes.c_long(ROUNDS))
            calls += 1
        return calls * ROUNDS * PER_ROUND * FLOPS[loop] / seconds / 1e9

    with ThreadPoolExecutor(len(cores)) as threads:
        return statistics.mean(threads.map(rate, cores))
