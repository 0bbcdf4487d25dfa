"""Times layouts of one job on a noisy machine: all are alive, and they take one step each in turn.

python layouts_in_turn.py CONFIG ROUNDS [KEY=VALUE ...] TP,MICRO_BATCH[,waves] ...

The job is in bf16, on 16 ranks. Each layout's time is given over the first one's in the same round.
"""

import os
import random
import statistics
import sys
import time
from functools import partial

from samebits.job import resolve
from samebits.layout.layout import Layout
from samebits.system.shared import Counters
from samebits.training.local import with_worker

RANKS = 16
config, rounds, *words = sys.argv[1:]
names = [word for word in words if "=" not in word]
job, _ = resolve(config, ["train.precision=bf16", *(word for word in words if "=" in word)])
steps = range(1, int(rounds) + 2)
allowed, done = Counters(len(names)), Counters(len(names))


def work(index, worker):
    for step in steps:
        allowed.wait(index, step)
        worker.step(step)
        done.add(index)


for index, name in enumerate(names):
    tp, micro_batch, *waves = name.split(",")
    if not os.fork():
        layout = Layout((RANKS,), int(tp), (1,), int(micro_batch), waves=bool(waves))
        with_worker(job, layout, partial(work, index))
        os._exit(0)

seconds = [[] for _ in names]
for step in steps:
    for index in random.sample(range(len(names)), len(names)):
        began = time.perf_counter()
        allowed.set(index, step)
        done.wait(index, RANKS * step)
        seconds[index] += [time.perf_counter() - began] * (step > 1)
for name, own in zip(names, seconds, strict=True):
    ratio = statistics.median(x / y for x, y in zip(own, seconds[0], strict=True))
    print(f"{name}: median {statistics.median(own):.2f} s, {ratio:.3f} of the first")
    os.wait()
