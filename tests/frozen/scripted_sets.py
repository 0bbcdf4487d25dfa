"""How scripted_sets/ was made, once. Don't make it again.

Its script brought other held-out data for step 2 than for step 1.
"""

import socket
from pathlib import Path

import numpy as np

import samebits
from samebits import nn

STORED = Path(__file__).with_suffix("")


class Line(nn.Module):
    def __init__(self):
        self.out = nn.Linear(2, 2)

    def forward(self, batch):
        return nn.cross_entropy(self.out(batch["x"]), batch["y"])


def rows(first):
    x = np.arange(first, first + 8, dtype=np.float32).reshape(4, 2) / 8
    return {"x": x, "y": np.arange(4) % 2}


def job(step):
    return samebits.Job(Line(), rows(0), samebits.Train(2, 2), held_out=rows(10 * step))


if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    for step in 1, 2:
        samebits.train_reference(job(step), STORED / "run", until=step, overrides={"eval.every": 1})
