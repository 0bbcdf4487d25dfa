"""Where a real run's steps go by the clock, with its agent, turns and checkpoints.

    python journal/experiments/step_timeline.py CONFIG STEPS TURN TURNS [OPTIONS OF samebits train]

TURN is the shortest turn in seconds, and TURNS the most in a step. Times are means in ms.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"  # so that the ranks are forks, and keep these changes

import contextlib
import io
import json
import runpy
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

from samebits.cluster import turns
from samebits.cluster.rank import Rank
from samebits.parallel.exchange import Exchange
from samebits.parallel.worker import Worker

WARM_UP = 2
calls = defaultdict(list)  # each one's start, end and processor time


def record(owner, name):
    function = getattr(owner, name)

    def wrapper(*arguments):
        began, used = time.perf_counter(), time.thread_time()
        result = function(*arguments)
        calls[name].append((began, time.perf_counter(), time.thread_time() - used))
        return result

    setattr(owner, name, wrapper)


def save(rank, worker, step, last, usual=Rank._save):
    if last:
        Path(folder, f"{worker.rank}.json").write_text(json.dumps(calls))
    usual(rank, worker, step, last)


config, steps, turn, count, *options = sys.argv[1:]
turns.SHORTEST_TURN, turns.TURNS_A_STEP, Rank._save = float(turn), int(count), save
PLACES = [(Worker, "step"), (Worker, "_compute"), (Exchange, "run"), (Worker, "_update")]
for place in PLACES:
    record(*place)
with tempfile.TemporaryDirectory() as folder:
    sys.argv = ["samebits", "train", config, f"--run={folder}/run", f"--until={steps}", *options]
    with contextlib.redirect_stdout(io.StringIO()) as output, contextlib.suppress(SystemExit):
        runpy.run_module("samebits", run_name="__main__")
    ranks = [json.loads(path.read_text()) for path in Path(folder).glob("*.json")]

step, passes, merge, update = (
    1e3 * np.array([rank[name][WARM_UP:] for rank in ranks]).T for _, name in PLACES
)
figures = {
    "step": np.diff(step[1].max(axis=1)),
    "passes": passes[1] - passes[0],
    "merge": merge[2],
    "slowest": passes[1].max(axis=1) - passes[1].mean(axis=1),
    "after": step[1].max(axis=1) - passes[1].max(axis=1),
    "update": update[1] - update[0],
    "between": passes[0].max(axis=1)[1:] - step[1].max(axis=1)[:-1],
}
digest = output.getvalue().rpartition("digest ")[2][:6]
print(turn, count, *(f"{name} {values.mean():.1f}" for name, values in figures.items()), digest)
