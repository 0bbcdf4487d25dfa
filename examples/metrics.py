"""A model that reports metrics, and is scored on two named held-out sets."""

import numpy as np

import samebits
from samebits import nn


class Model(nn.Module):
    def __init__(self):
        self.layer = nn.Linear(3, 2)

    def forward(self, batch):
        logits = self.layer(batch["x"])
        entropy, penalty = nn.cross_entropy(logits, batch["y"]), 1e-3 * logits.square().mean()
        nn.metric("entropy", entropy)
        nn.metric("accuracy", nn.argmax(logits, -1) == batch["y"])
        return entropy + penalty


def rows(seed):
    x = np.random.default_rng(seed).normal(size=(256, 3))
    return {"x": x, "y": (x[:, 0] > 0).astype(int)}


job = samebits.Job(
    Model(), rows(0), samebits.Train(steps=10, batch=32), held_out_sets={"a": rows(1), "b": rows(2)}
)
samebits.train(job, "runs/metrics", ranks=1, on_step=lambda record: print(record.metrics))
