"""How uncapped_sums/ was made, once, by release 0.7.0. Don't make it again.

Each job has a parameter that wakes late, a burst, two kinds of drop and a step without a gradient.
"""

from pathlib import Path

import numpy as np

import samebits
from samebits import nn
from samebits.reference.trainer import Reference
from tests.frozen.test_arithmetic1 import line

STORED = Path(__file__).with_suffix("")
STEPS, BATCH, BURST, DROP = 20, 6, 7, 14
SCALES = {BURST: 2.0**30, 11: 0.0, **dict.fromkeys(range(DROP, DROP + 3), 2.0**-20)}
AWAKE = [0.0] * 4 + [1.0] * 6 + [2.0**-20] * 3 + [1.0] * 8  # by step
RECIPES = {"adamw": ("adamw", 0), "sgd": ("sgd", 0), "delay": ("muon", 1)}


class Shaken(nn.Module):
    def __init__(self):
        self.table, self.late = nn.Embedding(24, 8), nn.Linear(8, 8)
        self.up, self.down = nn.ColumnLinear(8, 16), nn.RowLinear(16, 8)

    def forward(self, batch):
        x = self.table(batch["id"])
        for _ in range(2):
            x = x + self.down(nn.silu(self.up(x)))
        error = x + self.late(x) * batch["awake"] - batch["y"]
        return nn.Loss(1 + error * error * batch["scale"])


def job(name, steps=STEPS):
    kind, delay = RECIPES[name]
    train = samebits.Train(steps, BATCH, max_tp=2, gradients="integer", delay=delay)
    optimizer, rows = samebits.Optimizer(kind, lr=0.01), np.arange(STEPS * BATCH)
    data = {"id": rows * 7 % 24, "y": (rows[:, None] * np.arange(1, 9) % 11 - 5) / 8}
    data |= {"scale": np.ones((len(rows), 1)), "awake": np.zeros((len(rows), 1))}
    spec = samebits.Job(Shaken(), data, train, optimizer).spec
    for step in range(1, STEPS + 1):
        batch = spec.order(rows, spec.rows(step))
        data["scale"][batch], data["awake"][batch] = SCALES.get(step, 1.0), AWAKE[step]
    return samebits.Job(Shaken(), data, train, optimizer)


def make():
    STORED.mkdir()
    for name in RECIPES:
        trainer = Reference(job(name))
        (STORED / f"{name}.json").write_bytes(trainer.spec.encode())
        lines = (line(trainer.step()) + "\n" for _ in range(STEPS))
        (STORED / f"{name}.txt").write_text("".join(lines))


if __name__ == "__main__":
    make()
