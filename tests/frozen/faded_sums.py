"""How faded_sums/ was made, once, with log format 5. Don't make it again.

Its run ends in increments whose decisions have `rounded_away` and `term_floors`.
"""

import os
import shutil
import socket
import tempfile
from contextlib import suppress
from pathlib import Path

import numpy as np

import samebits
from samebits import nn
from samebits.arithmetic.tree import Span
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
ROWS, BATCH, MORE = 4096, 256, 3


class Fading(nn.Module):
    """One layer's gradient fades after step 1. The other's two terms almost cancel."""

    def __init__(self):
        self.faded, self.paired = nn.Linear(4, 1), nn.Linear(4, 1)

    def forward(self, batch):
        x = batch["x"]
        pair = self.paired(x) - self.paired(x * (1 + 2**-12))
        return (self.faded(x) * batch["scale"] + pair).mean()


def job():
    data = {"x": np.arange(4 * ROWS).reshape(-1, 4) % 7 / 8, "scale": np.full((ROWS, 1), 2.0**-40)}
    train = samebits.Train(10**6, BATCH, max_tp=1, gradients="integer")
    data["scale"][samebits.Job(Fading(), data, train).spec.order(data["x"], Span(0, BATCH))] = 1
    return samebits.Job(Fading(), data, train)


def stop(record):
    if record.step >= 6:
        raise InterruptedError


if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    os.chdir(tempfile.mkdtemp())
    sums = {"checkpoint.sums": True, "checkpoint.every": 10**6, "cluster.spot_checks": 0}
    with suppress(InterruptedError):
        samebits.train(job(), "run", ranks=1, threads=1, overrides=sums, on_step=stop)
    shutil.copytree("run", STORED / "run", ignore=shutil.ignore_patterns("cluster"))
    samebits.train_reference(job(), "whole", until=samebits.status("run").step + MORE)
    (STORED / "steps.txt").write_text(steps_of("whole"))
