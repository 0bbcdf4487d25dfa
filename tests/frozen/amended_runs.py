"""How amended_runs/ was made, once, by release 0.3.0. Don't make it again.

Each run has an amendment that later releases would refuse, or write in another way. It stopped at
step 8, and NAME.txt has all 12 steps, from a copy that went on.

twice    a mixture's weight was amended and amended back at one step, which began a new phase
slid     an amendment of a killed job slid back with a rewind
crossed  `data.documents` was amended, though the graph doesn't read it
cleaned  it records a cleaned copy of its data, and trained on the first, which counted as large
summed   the batch was amended, and `forward` still divides by the old one
"""

import multiprocessing
import os
import shutil
import socket
import sys
from pathlib import Path

import numpy as np

import samebits
from samebits import nn
from samebits.arithmetic import random
from samebits.data import chunks
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
INPUTS = STORED / "inputs"
NAMES = ("twice", "slid", "crossed", "cleaned", "summed")
CONFIG = """\
model = {kind = "llama", vocab = 32, dim = 8, ffn = 8, layers = 1, heads = 2}
train = {steps = 12, batch = 4, max_tp = 1}
optimizer.kind = "sgd"
checkpoint.every = 4
data.seq = 4
"""
SOURCES = 'data.sources = {a = {files = "a.npy", weight = 1}, b = {files = "b.npy", weight = 2}}\n'


class Summed(nn.Module):
    def __init__(self):
        self.layer = nn.Linear(4, 4)

    def forward(self, batch):
        return nn.cross_entropy(self.layer(batch["x"]), batch["label"]) / batch["x"].shape[0]


def points():
    x = random.normal(5, "x", 0, 0, 64 * 4).reshape(64, 4)
    return {"x": x, "label": x.argmax(-1)}


def first_job(name, inputs=INPUTS):
    if name == "summed":
        return samebits.Job(Summed(), points(), samebits.Train(12, 4, max_tp=1))
    return inputs / ("mixture.toml" if name == "twice" else "plain.toml")


def write_inputs():
    INPUTS.mkdir(parents=True)
    (INPUTS / "mixture.toml").write_text(CONFIG + SOURCES)
    (INPUTS / "plain.toml").write_text(CONFIG + 'data.files = "a.npy"\n')
    for name, count in ("b", 2_000), ("a", 70_000):
        tokens = (random.words(count, "tokens", 0, 0, count) % 32).astype(np.uint8)
        np.save(INPUTS / name, tokens)
    tokens[65_600:65_700] = 1
    np.save(INPUTS / "cleaned", tokens)


def die_at_step_8(job, run):
    samebits.train_reference(job, run, on_step=lambda record: record.step == 8 and os._exit(0))


def freeze(scratch):
    """The runs record the paths of their inputs, which are copied to `scratch` for that reason."""
    write_inputs()
    os.chdir(inputs := shutil.copytree(INPUTS, scratch / "inputs"))
    socket.gethostname = lambda: "node-a"
    amendments = {
        "twice": [{"data.sources.b.weight": 20}, {"data.sources.b.weight": 2}],
        "crossed": [{"data.files": "b.npy", "data.documents": 0}],
        "cleaned": [{"data.files": "cleaned.npy", "optimizer.lr": 0.01}],
        "summed": [{"train.batch": 8}],
    }
    for name in NAMES:
        run, job = STORED / name, first_job(name, inputs)
        chunks.ALWAYS_READ = 0 if name == "cleaned" else 1 << 20
        if name == "slid":
            killed = multiprocessing.Process(target=die_at_step_8, args=(job, run))
            killed.start()
            killed.join()
            samebits.amend(run, {"optimizer.lr": 0.01})
            samebits.rewind(run, 4)
        else:
            samebits.train_reference(job, run, until=4)
        for change in amendments.get(name, ()):
            samebits.amend(run, change, reshuffle=True)
        samebits.train_reference(job, run, until=8)
        shutil.rmtree(run / "cluster", ignore_errors=True)
        samebits.train_reference(job, copy := shutil.copytree(run, scratch / name))
        (STORED / f"{name}.txt").write_text(steps_of(copy))


if __name__ == "__main__":
    freeze(Path(sys.argv[1]))
