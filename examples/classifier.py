"""A classifier that is no language model: which of three spirals is a point on?

Run it with a folder for the run: python examples/classifier.py runs/spirals
"""

import sys

import numpy as np

import samebits
from samebits import nn
from samebits.arithmetic import elementary, random


class Classifier(nn.Module):
    def __init__(self, width=96):
        self.net = nn.Sequential(
            nn.Linear(2, width), nn.Tanh(),
            nn.ColumnLinear(width, 4 * width), nn.GELU(), nn.Dropout(0.1),
            nn.RowLinear(4 * width, width), nn.LayerNorm(width), nn.ReLU(),
            nn.Linear(width, 3),
        )  # fmt: skip

    def forward(self, batch):
        return nn.cross_entropy(self.net(batch["point"]), batch["spiral"])


# np.sin and np.random may differ between machines. These give every host the same data.
spiral = np.arange(6000) % 3
radius = 0.2 + 2 * random.uniform(0, "radius", 0, 0, len(spiral))
angle = 3 * radius + spiral * (2 * np.pi / 3)
point = np.stack([radius * elementary.cos(angle), radius * elementary.sin(angle)], axis=1)
data, held_out = samebits.hold_out({"point": point, "spiral": spiral}, 512)

train = samebits.Train(steps=300, batch=256, leaf_rows=16)
job = samebits.Job(Classifier(), data, train, samebits.Optimizer(lr=3e-3))

if __name__ == "__main__":
    samebits.train(job, sys.argv[1], ranks=6, tp=3)
    print(f"held-out loss {samebits.evaluate(sys.argv[1], held_out).loss:.4f}")
