"""The CPU time of each kind of work beside the passes, on four hosts of one rank.

    python journal/experiments/beside_the_passes.py [KEY=VALUE...]

The job is a layer of the 2B model with a narrower MLP, Muon and the delay. Times are nanoseconds
of all hosts together, for one parameter and step.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import sys
import time
from collections import Counter

from samebits import job as jobs
from samebits.layout.layout import Layout
from samebits.store.checkpoints.sums import SumsRecorder
from samebits.training import local
from samebits.zero.all_gather import Message, WeightAllGather
from samebits.zero.integer.reduce_scatter import IntegerReduceScatter
from samebits.zero.sharded_optimizer import ShardedOptimizer
from samebits.zero.whole_matrices import WholeMatrices

JOB = """model.layers=1 model.ffn=1024 model.vocab=1024 data.seq=128 train.batch=4 schedule.warmup=0
train.precision=int8 train.gradients=integer train.delay=1 optimizer.kind=muon"""
TIMED = {
    IntegerReduceScatter: ("_ship_bucket", "_take", "collect"),
    ShardedOptimizer: ("write_direction", "update"),
    WholeMatrices: ("_compute_a_tile",),
    Message: ("encode", "decode"),
    WeightAllGather: ("check_received",),
}
STEPS = 3
seconds = Counter()


def timed(function):
    def run(*args):
        began = time.thread_time()
        result = function(*args)
        seconds[function.__name__] += time.thread_time() - began
        return result

    return run


def measure(worker):
    worker.optimizer.recorder = SumsRecorder(job.spec, describes=False)
    for step in range(1, 3 + STEPS):
        if step == 3:
            seconds.clear()
        worker.step(step)
    return seconds


for owner, names in TIMED.items():
    for name in names:
        setattr(owner, name, timed(getattr(owner, name)))
job, _ = jobs.load("benchmarks/target.toml", JOB.split() + sys.argv[1:])
total = sum(local.with_worker(job, Layout((1,) * 4, 1, (1,) * 4, 1), measure), Counter())
scale = 1e9 / STEPS / sum(info.real_size for info in job.spec.graph.parameters)
print({name: round(spent * scale, 2) for name, spent in total.most_common()})
