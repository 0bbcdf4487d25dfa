"""What it gains and costs to let a row's quantum sink under its parameter's floor.

    python journal/experiments/own_floors.py JOB

Each job runs without `own_floors`, with it, and with it for tables and heads too.
"""

import sys

import numpy as np
from msgspec.structs import replace

import samebits
from samebits import nn
from samebits.models.llama import Llama, LlamaConfig
from samebits.reference.trainer import Reference

STEPS, VOCAB = 100, 4096


class Weighed(nn.Module):
    def __init__(self):
        self.layer = nn.Linear(8, 8, bias=False, init=0.0)

    def forward(self, batch):
        error = self.layer(batch["x"]) - batch["y"]
        return nn.Loss(error * error * batch["weight"])


class Rectified(nn.Module):
    def __init__(self):
        self.up, self.down = nn.Linear(8, 256), nn.Linear(256, 8)

    def forward(self, batch):
        error = self.down(nn.relu(self.up(batch["x"]))) - batch["y"]
        return nn.Loss(error * error)


def job_of(name):
    random, train = np.random.default_rng(0), samebits.Train(STEPS, 16, gradients="integer")
    x = random.normal(size=(16 * STEPS, 8))
    if name == "tiny_row":
        data = {"x": x, "y": x, "weight": np.tile([1.0] * 7 + [1e-12], (len(x), 1))}
        return samebits.Job(Weighed(), data, train, samebits.Optimizer(lr=0.1, eps=1e-30))
    if name == "relu":
        data = {"x": x + 1, "y": np.sin(x)}
        return samebits.Job(Rectified(), data, train, samebits.Optimizer(lr=0.03, eps=1e-15))
    rows = np.int32(random.zipf(1.3, (16 * STEPS, 17)) % VOCAB)
    data = {"inputs": rows[:, :-1], "targets": rows[:, 1:]}
    model = Llama(LlamaConfig(32, 1, 2, 64, VOCAB, init_std={"llama": 0.02, "peaked": 1.0}[name]))
    return samebits.Job(model, data, train, samebits.Optimizer(lr=3e-3, eps=1e-15))


for own_floors, for_all in (False, False), (True, False), (True, True):
    job = job_of(sys.argv[1])
    job = job.with_spec(replace(job.spec, own_floors=own_floors))
    if for_all:
        vars(job.spec.graph)["by_class"] = frozenset()
    trainer = Reference(job)
    records = [trainer.step() for _ in range(STEPS)]
    retried = sum(any("retried/" in key for key in each.metrics) for each in records)
    loss = np.mean([each.loss for each in records[-10:]])
    tiny = trainer.arrays["layer.weight"][0][7, 7] if sys.argv[1] == "tiny_row" else ""
    print(sys.argv[1], own_floors, for_all, f"retried {retried} of {STEPS}, loss {loss:.4f}", tiny)
