"""Do ranks gain by taking turns on the cores, so that none is stuck on a slow one?

    python -m journal.experiments.rotating_ranks CONFIG PRECISION SECONDS WINDOW PERIOD...

One run trains for SECONDS. Every WINDOW seconds it changes to the next PERIOD: the seconds after
which each rank moves to its neighbour's cores, or 0 to stay.
"""

import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from itertools import cycle

from tests.processes import descendants

TRAIN = """
import samebits, sys
config, run, precision = sys.argv[1:]
sets = {"train.precision": precision, "train.steps": 10**5, "checkpoint.every": 10**5}
samebits.train(config, run, overrides=sets, on_step=lambda step: print(step.seconds, flush=True))
"""

config, precision = sys.argv[1:3]
seconds, window, *periods = map(float, sys.argv[3:])
times, period, since = defaultdict(list), 0.0, time.time()


def collect(lines):
    for step in map(float, lines):
        if time.time() - since > step + 0.3:
            times[period].append(step)


with tempfile.TemporaryDirectory() as run:
    command = [sys.executable, "-c", TRAIN, config, run, precision]
    job = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    job.stdout.readline()
    ranks = [pid for pid, name in sorted(descendants(job.pid).items()) if "sb-rank" in name]
    cores = [os.sched_getaffinity(pid) for pid in ranks]
    threading.Thread(target=collect, args=(job.stdout,), daemon=True).start()
    end, turns = time.time() + seconds, cycle(periods)
    while time.time() < end:
        period, since = next(turns), time.time()
        while time.time() < since + window:
            time.sleep(period or 0.05)
            if period:
                cores.append(cores.pop(0))
                for pid, share in zip(ranks, cores, strict=True):
                    os.sched_setaffinity(pid, share)
    job.kill()
    job.wait()
for each, steps in times.items():
    mean, median = statistics.mean(steps), statistics.median(steps)
    print(f"period {each}: {len(steps)} steps, mean {mean:.3f} s, median {median:.3f} s")
