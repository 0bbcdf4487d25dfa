"""Ways to share a TP group's work, taking turns step by step in one set of 16 ranks.

    python journal/experiments/sharing_variants.py benchmarks/target.toml 16 \
        model.layers=2 train.batch=2 train.precision=bf16

The arguments are a config, the TP degree, and overrides. Turns keep a noisy machine from favouring
any one way.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import sys
import time
from contextlib import ExitStack
from unittest import mock

import numpy as np

from samebits import job as jobs
from samebits.config import LayoutWishes
from samebits.nn import sharing
from samebits.nn.ops import products
from samebits.parallel import local
from samebits.parallel.choose import choose_layout
from samebits.parallel.layout import HostShape
from samebits.parallel.memory import HostMemory
from samebits.parallel.worker import Worker

RANKS, ROUNDS = 16, 7
WAYS = {
    "as built": [],
    "always partial sums": [(products, "_PARTIAL_SUM_BYTES", 0)],
    "always pooled operands": [(products, "_PARTIAL_SUM_BYTES", 10**6)],
    "no gradient put off": [(sharing, "reordered", list)],
    "no block claimed": [(sharing, "_MOST_BLOCKS", 1)],
}

if __name__ == "__main__":
    config, tp, *overrides = sys.argv[1:]
    job, _ = jobs.load(config, overrides)
    shape = HostShape(RANKS, RANKS, 100 << 30)
    layout = choose_layout(job.spec, [shape], LayoutWishes(tp=int(tp)))

    def work(host, rank, memory, mesh):
        worker, programs, seconds = Worker(job, layout, rank, memory, mesh), {}, []
        worker.initialize()
        for step, way in enumerate([*WAYS] * (ROUNDS + 1), 1):
            with ExitStack() as stack:
                for patch in WAYS[way]:
                    stack.enter_context(mock.patch.object(*patch))
                worker._programs, began = programs.setdefault(way, {}), time.perf_counter()
                worker.step(step)
                worker.weights()
                seconds.append(time.perf_counter() - began)
        worker.close()
        return seconds

    results = local.run_ranks(layout.ranks, lambda host: HostMemory(job.spec, layout, host), work)
    seconds = np.mean(results, 0).reshape(-1, len(WAYS))[1:]
    print(layout.describe())
    for way, each in zip(WAYS, seconds.T, strict=True):
        print(f"{np.median(each):.3f} s, {np.median(each / seconds[:, 0]):.3f}x: {way}")
