"""How callers_rows/ was made, once. Don't make it again.

Its dataset's rows show how many threads BLAS had, which is two in the script. Release 0.3.0 made
all runs but `forked`, which the next one made of `stated`. NAME.txt has all of a run's steps: a
copy of the run went on.
"""

import shutil
import socket
import sys
import tempfile
from pathlib import Path

import numpy as np
from threadpoolctl import ThreadpoolController, threadpool_limits

import samebits
from samebits import nn

STORED = Path(__file__).with_suffix("")
SAVED, STEPS = 2, 4


class Hashed:
    def __len__(self):
        return 8

    def __getitem__(self, index):
        pools = ThreadpoolController().select(user_api="blas").lib_controllers
        return {"x": [index / 8, float(max(pool.num_threads for pool in pools))], "y": [0.5]}


class Stated(Hashed):
    fingerprint = "threads"


class Line(nn.Module):
    def __init__(self):
        self.line = nn.Linear(2, 1)

    def forward(self, batch):
        return nn.mse_loss(self.line(batch["x"]), batch["y"])


def masked():
    x = np.arange(16).reshape(8, 2) / 16
    return {"x": np.ma.masked_greater(x, 0.5), "y": x[:, :1]}


DATA = {"hashed": Hashed, "stated": Stated, "ranks": Stated, "masked": masked, "forked": Stated}


def job(name):
    return samebits.Job(Line(), DATA[name](), samebits.Train(steps=STEPS, batch=2))


def digests(run):
    return "".join(f"{step.digest}\n" for step in samebits.committed_steps(run))


def make(name):
    socket.gethostname = lambda: "host"
    train = samebits.train if name == "ranks" else samebits.train_reference
    keys = {"ranks": 1} if name == "ranks" else {}
    if name == "forked":
        samebits.fork(STORED / "stated", job(name), STORED / name)
    else:
        train(job(name), STORED / name, until=SAVED, **keys)
    with tempfile.TemporaryDirectory() as folder:
        train(job(name), copy := shutil.copytree(STORED / name, Path(folder, "run")), **keys)
        (STORED / f"{name}.txt").write_text(digests(copy))


if __name__ == "__main__":
    with threadpool_limits(2, "blas"):
        for each in sys.argv[1:]:
            make(each)
