"""The time of each kind of kernel call in whole steps, with each product's shape and rate.

    python journal/experiments/call_times.py benchmarks/shapes/layers.toml 16 16 \\
        train.precision=int8 model.layers=2

The numbers are the ranks and the TP degree. Times are a rank's mean for a step. What a rank
computes for others while it waits is `helped`, so a call's rate can read too high.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import sys
import time
from collections import Counter

from samebits import job as jobs
from samebits.arithmetic import _native
from samebits.arithmetic.precision import Format
from samebits.config import LayoutWishes
from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout
from samebits.results import digest
from samebits.training import local

STEPS, ROWS = 3, 14
bind, seconds, operations = _native.bind, Counter(), Counter()


def timed_bind(name, arrays, integers, reals):
    call, key, count = bind(name, arrays, integers, reals), name, 0
    if name == "matmul":
        depths = [a.shape[-1] for a in arrays[4::3]]
        packed = "".join(side for side, x in zip("ab", arrays[1:3], strict=True) if x is not None)
        key = f"{Format(integers[0]).name} {arrays[0].shape} {depths}/{len(integers) - 1} {packed}"
        count = 2 * arrays[0].size * sum(depths)

    def run():
        began = time.perf_counter()
        call()
        seconds[key] += time.perf_counter() - began
        operations[key] += count

    return run


def measure(worker):
    worker.step(1)
    seconds.clear()
    operations.clear()
    helped = _native.helped()
    parts = [worker.step(2 + step) for step in range(STEPS)]
    seconds["helped"] = _native.helped() - helped
    return parts, seconds, operations


if __name__ == "__main__":
    config, ranks, tp, *overrides = sys.argv[1:]
    job, _ = jobs.load(config, overrides)
    wishes = LayoutWishes(tp=int(tp), threads=1, isa=os.environ.get("ISA"))
    layout = choose_layout(job.spec, [HostShape(int(ranks), int(ranks), 100 << 30)], wishes)
    _native.bind = timed_bind
    parts, spent, done = zip(*local.with_worker(job, layout, measure), strict=True)
    spent, done, scale = sum(spent, Counter()), sum(done, Counter()), 1e3 / STEPS / int(ranks)
    for key, total in spent.most_common(ROWS):
        print(f"{total * scale:.0f} ms, {done[key] / total / 1e9:.0f} GOP/s: {key}")
    for kind in ("INT8", "BF16", "pack", "helped", ""):
        total = sum(value for key, value in spent.items() if key.startswith(kind))
        print(f"{kind or 'all calls'} {total * scale:.0f} ms,", end=" ")
    found = digest.finish(digest.add_encoded([each[-1].partial_digest for each in parts]))
    print(f"{found[:8]}, step {sorted(x.record.seconds for x in parts[0])[STEPS // 2]:.3f}")
