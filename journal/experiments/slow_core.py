"""A step's time and memory in each of several layouts, beside processes that take some cores.

    python journal/experiments/slow_core.py benchmarks/target.toml \
        model.layers=2 train.batch=1 train.precision=bf16 ranks=8,tp=8 ranks=8,tp=8,rivals=1

Words with a dot override the config. Each case is the keys of [layout], `ranks`, `steps` (4), and
`rivals`: so many busy processes, pinned to the last core.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import re
import subprocess
import sys
import time
from pathlib import Path
from statistics import median

from samebits import job as jobs
from samebits.config import LayoutWishes
from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout
from samebits.state import digest
from samebits.training import local


def measure(job, ranks, steps=4, threads=1, rivals=0, **wishes):
    cores = sorted(os.sched_getaffinity(0))
    shapes = [HostShape(ranks, len(cores), 100 << 30)]
    layout = choose_layout(job.spec, shapes, LayoutWishes(threads=threads, **wishes))

    def work(worker):
        passes, whole = [], []
        for step in range(1, steps + 2):
            began = time.perf_counter()
            part = worker.step(step)
            whole.append(time.perf_counter() - began)
            passes.append(part.record.compute[0])
        pss = int(re.search(r"Pss:\s+(\d+)", Path("/proc/self/smaps_rollup").read_text())[1])
        return whole, passes, pss, part.partial_digest

    busy = ["taskset", "-c", str(cores[-1]), "sh", "-c", "while :; do :; done"]
    others = [subprocess.Popen(busy) for _ in range(rivals)]
    try:
        whole, passes, pss, parts = zip(*local.with_worker(job, layout, work), strict=True)
    finally:
        for other in others:
            other.kill()
    first, *rest = (round(1e3 * each) for each in whole[0])
    return (
        f"{layout.describe()}, {rivals} rivals: first {first}, then {median(rest):.0f} ms "
        f"({min(rest)}-{max(rest)}), passes {1e3 * median(passes[0][1:]):.0f}, "
        f"{sum(pss) >> 10} MiB, {digest.finish(digest.add_encoded(parts))[:6]}"
    )


if __name__ == "__main__":
    config, *words = sys.argv[1:]
    job, _ = jobs.load(config, [word for word in words if "." in word])
    for case in (word for word in words if "." not in word):
        keys = {key: int(value) for key, value in re.findall(r"(\w+)=(\d+)", case)}
        print(measure(job, **keys), flush=True)
