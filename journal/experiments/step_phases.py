"""Where a step's time and memory go, in each of several layouts on this machine.

    python journal/experiments/step_phases.py benchmarks/small.toml bf16 tp=1,micro_batch=2 tp=4

One override such as train.batch=32 may come first. Each case is words joined by commas: the keys of
[layout], `ranks` (16), `hosts` (1), `steps` (5), and `ring=0` for the design that lost, in which
every replica keeps a whole gradient.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import re
import sys
import time
from collections import Counter
from pathlib import Path
from statistics import mean, median

from samebits import job as jobs
from samebits.config import LayoutWishes
from samebits.parallel import local
from samebits.parallel.choose import choose_layout
from samebits.parallel.copies import Seal
from samebits.parallel.estimates import Estimates
from samebits.parallel.exchange import Exchange
from samebits.parallel.layout import HostShape
from samebits.parallel.memory import HostMemory
from samebits.parallel.owned import Owned
from samebits.parallel.worker import Worker
from samebits.state import digest

PHASES = {
    "passes": [(Worker, "_compute")],
    "merge": [(Exchange, "run")],
    "update": [(Owned, "update")],
    "hashes": [(digest, "block_lanes"), (Seal, "check"), (Seal, "renew")],  # a part of update
}


def timed(function, phase, spent):
    def wrapper(*arguments):
        began = time.thread_time()
        result = function(*arguments)
        spent[phase] += time.thread_time() - began
        return result

    return wrapper


def measure(job, ranks=16, hosts=1, steps=5, ring=1, threads=1, **wishes):
    shapes = [HostShape(ranks // hosts, ranks // hosts * threads, 100 << 30)] * hosts
    layout = choose_layout(job.spec, shapes, LayoutWishes(threads=threads, **wishes))

    def prepare(host):
        memory = HostMemory(job.spec, layout, host)
        memory.buckets.ring_size *= ring
        return memory

    def work(host, rank, memory, mesh):
        worker, spent, seconds = Worker(job, layout, rank, memory, mesh), Counter(), []
        worker.initialize()
        worker.step(1)
        for phase, places in PHASES.items():
            for owner, name in places:
                setattr(owner, name, timed(getattr(owner, name), phase, spent))
        for step in range(2, steps + 2):
            began = time.perf_counter()
            lanes = worker.step(step).lanes
            seconds.append(time.perf_counter() - began)
        pss = int(re.search(r"Pss:\s+(\d+)", Path("/proc/self/smaps_rollup").read_text())[1])
        worker.close()
        return median(seconds), spent, pss, lanes

    results = local.run_ranks(layout.ranks, prepare, work, threads=threads)
    seconds, spent, pss, lanes = zip(*results, strict=True)
    memories = list(map(Estimates(job.spec, layout).memory, range(hosts)))
    phases = (f"{key} {1e3 * mean(each[key] for each in spent) / steps:.1f}" for key in PHASES)
    return (
        f"tp {layout.tp} mb {layout.micro_batch}: {1e3 * seconds[0]:.0f} ms ({' '.join(phases)}) "
        f"{sum(pss) >> 10} MiB, estimate {sum(m.total - m.snapshot for m in memories) >> 20} "
        f"{digest.finish(digest.add(lanes))[:6]}"
    )


if __name__ == "__main__":
    config, precision, *cases = sys.argv[1:]
    overrides = [cases.pop(0)] if "." in cases[0] else []
    job, _ = jobs.load(config, [f"train.precision={precision}", *overrides])
    for case in cases:
        words = {key: int(value) for key, value in re.findall(r"(\w+)=(\d+)", case)}
        print(measure(job, **words), "" if words.get("ring", 1) else "no ring", flush=True)
