"""Where the time of a pass goes, beside the instruction peak of the same cores in the same seconds.

    python journal/experiments/row_time.py benchmarks/target.toml 8 8 train.precision=int8 \\
        train.gradients=integer model.layers=6 train.batch=3

The numbers are the ranks and the TP degree. Times are a mean rank's, for a mean pass. What a rank
computes for others while it waits is `helped`. It needs AVX-512 and a C compiler.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import ctypes
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from samebits import job as jobs
from samebits.arithmetic import _native
from samebits.arithmetic.precision import Format
from samebits.config import LayoutWishes
from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout
from samebits.results import digest
from samebits.runtime.program import Program
from samebits.training import local

STEPS, ROUNDS = int(os.environ.get("STEPS", "3")), 1_000_000
bind, forward, backward = _native.bind, Program.forward, Program.backward
now, spent, passes, peaks = Counter(), Counter(), [], []


def timed_bind(name, arrays, integers, reals):
    call, key, operations = bind(name, arrays, integers, reals), name, 0
    if name.startswith("matmul"):
        key = Format(integers[0]).name
        depths = (a.shape[-1] for a in (arrays[4::3] if name == "matmul" else arrays[4:5]))
        operations = 2 * arrays[0].size * sum(depths)

    def run():
        began = time.perf_counter()
        call()
        now[key] += time.perf_counter() - began
        now[f"operations {key}"] += operations

    return run


def timed_forward(program, *arguments):
    now.clear()
    program.began = time.perf_counter(), _native.helped()
    forward(program, *arguments)


def timed_backward(program, accumulator):
    results = backward(program, accumulator)
    began, helped = program.began
    passes.append(time.perf_counter() - began)
    spent.update(now, helped=_native.helped() - helped)
    began = time.perf_counter()
    spin(ctypes.c_long(ROUNDS))
    peaks.append(ROUNDS * 24 * 128 / (time.perf_counter() - began))
    return results


def measure(worker):
    worker.step(1)
    for each in (spent, passes, peaks):
        each.clear()
    last = [worker.step(2 + step) for step in range(STEPS)][-1]
    return last.partial_digest, spent, passes, peaks


if __name__ == "__main__":
    config, ranks, tp, *overrides = sys.argv[1:]
    with tempfile.TemporaryDirectory() as folder:
        source = Path(__file__).parents[2] / "benchmarks/peak.c"
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", f"{folder}/peak.so"], check=True)
        spin = ctypes.CDLL(f"{folder}/peak.so").avx512_int8
    job, _ = jobs.load(config, overrides)
    wishes = LayoutWishes(tp=int(tp), threads=1)
    layout = choose_layout(job.spec, [HostShape(int(ranks), int(ranks), 100 << 30)], wishes)
    _native.bind, Program.forward, Program.backward = timed_bind, timed_forward, timed_backward
    digests, totals, times, rates = zip(*local.with_worker(job, layout, measure), strict=True)
    count, total = sum(map(len, times)), sum(totals, Counter())
    peak = statistics.mean(rate for each in rates for rate in each)
    ideal = total.pop("operations INT8", 0) + 2 * total.pop("operations BF16", 0)
    total.pop("operations FP32", 0)
    total["waits and Python"] = sum(map(sum, times)) - total.total()
    print(", ".join(f"{key} {1e3 * value / count:.1f}" for key, value in total.most_common()))
    found = digest.finish(digest.add_encoded(list(digests)))
    print(f"peak {peak / 1e9:.0f} GOP/s, products at the peak {1e3 * ideal / peak / count:.0f} ms")
    print(f"digest {found[:8]}, median pass {1e3 * statistics.median(times[0]):.0f} ms")
