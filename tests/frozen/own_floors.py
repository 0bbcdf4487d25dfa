"""How own_floors/ was made, once. Don't make it again.

One output of each job weighs 10^12 times less than the others, but for one row.
"""

from pathlib import Path

import numpy as np

import samebits
from samebits import nn
from samebits.arithmetic import random
from samebits.reference.trainer import Reference
from tests.frozen.test_arithmetic1 import line

STORED, STEPS, BATCH = Path(__file__).with_suffix(""), 20, 4
DELAYS = {"adamw": 0, "muon": 1}
ROW = 7  # in step 11


class Weighed(nn.Module):
    def __init__(self):
        self.embed, self.up, self.down = nn.Embedding(50, 8), nn.Linear(8, 8), nn.Linear(8, 4)

    def forward(self, batch):
        error = self.down(self.up(self.embed(batch["ids"])).tanh()) - 1
        return nn.Loss(error * error * batch["weight"])


def job_of(name):
    rows = STEPS * BATCH
    ids = np.int32(random.uniform(0, "ids", 0, 0, rows) * 50)
    weight = np.tile(np.float32([1, 1, 1, 1e-12]), (rows, 1))
    train = samebits.Train(STEPS, BATCH, gradients="integer", delay=DELAYS[name])
    data, optimizer = {"ids": ids, "weight": weight}, samebits.Optimizer(name, eps=1e-30)
    weight[ROW] = 1
    return samebits.Job(Weighed(), data, train, optimizer)


if __name__ == "__main__":
    STORED.mkdir()
    for name in DELAYS:
        trainer = Reference(job_of(name))
        (STORED / f"{name}.json").write_bytes(trainer.spec.encode())
        lines = (line(trainer.step()) + "\n" for _ in range(STEPS))
        (STORED / f"{name}.txt").write_text("".join(lines))
