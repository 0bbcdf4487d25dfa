"""How use_offsets/ was made, once, by the release after 0.3.0. Don't make it again.

It has integer sums, and a layer that is used six times. run.txt has all of its steps: a copy of
the run went on.
"""

import shutil
import socket
import tempfile
from pathlib import Path

import numpy as np

import samebits
from samebits import nn
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
RUN, SAVED = STORED / "run", 4


class Looped(nn.Module):
    def __init__(self):
        self.layer, self.head = nn.Linear(8, 8), nn.Linear(8, 1)

    def forward(self, batch):
        h = batch["x"]
        for _ in range(6):
            h = h + self.layer(h).tanh() / 4
        return nn.mse_loss(self.head(h), batch["y"])


def job():
    x = np.arange(320).reshape(40, 8) % 23 / 16 - 0.75
    train = samebits.Train(steps=8, batch=8, leaf_rows=2, gradients="integer")
    return samebits.Job(Looped(), {"x": x, "y": x[:, :1] * x[:, 1:2]}, train)


def make():
    socket.gethostname = lambda: "host"
    samebits.train_reference(job(), RUN, until=SAVED)
    with tempfile.TemporaryDirectory() as folder:
        samebits.train_reference(job(), copy := shutil.copytree(RUN, Path(folder, "run")))
        (STORED / "run.txt").write_text(steps_of(copy))


if __name__ == "__main__":
    make()
