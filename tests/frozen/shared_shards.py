"""How shared_shards/ was made, once, by the release after 0.4.0. Don't make it again.

Its two checkpoints name one copy of the frozen weights. run.txt has all of its steps: a copy of the
run went on.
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
RUN, SAVED = STORED / "run", 3


class Probe(nn.Module):
    def __init__(self):
        self.features, self.head = nn.Linear(8, 16), nn.Linear(16, 1)
        self.features.requires_grad_(False)

    def forward(self, batch):
        return nn.mse_loss(self.head(self.features(batch["x"]).tanh()), batch["y"])


def job():
    x = np.arange(320).reshape(40, 8) % 23 / 16 - 0.75
    return samebits.Job(Probe(), {"x": x, "y": x[:, :1]}, samebits.Train(steps=6, batch=8))


def make():
    socket.gethostname = lambda: "host"
    samebits.train_reference(job(), RUN, until=SAVED, overrides={"checkpoint.every": 2})
    with tempfile.TemporaryDirectory() as folder:
        samebits.train_reference(job(), copy := shutil.copytree(RUN, Path(folder, "run")))
        (STORED / "run.txt").write_text(steps_of(copy))


if __name__ == "__main__":
    make()
