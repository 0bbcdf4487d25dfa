"""How format4/ was made, once, by the release after 0.4.0. Don't make it again.

Real jobs on two hosts wrote its runs, and were killed when their last checkpoint was an increment.
`fed` was also rewound, and got other rows from then on. Each run's .txt has MORE steps than the
run: a copy of it went on.
"""

import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

import numpy as np

import samebits
from samebits import nn
from samebits.cluster.events import Saved
from samebits.models.llama import Llama, LlamaConfig
from samebits.store.log.entries import Retired
from samebits.store.log.run_log import RunLog
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
NAMES, MORE = ("increments", "fed"), 3
TINY = LlamaConfig(dim=8, layers=1, heads=2, ffn=8, vocab=32)
TRAIN = partial(samebits.Train, steps=1000, batch=4, leaf_rows=1, gradients="integer")


class Policy(nn.Module):
    def __init__(self):
        self.lm = Llama(TINY)

    def forward(self, batch):
        loss = nn.cross_entropy(self.lm.logits(batch["inputs"]), batch["targets"], batch["mask"])
        return nn.Loss(loss.values * batch["reward"], batch["mask"])


def as_rows(tokens, baseline):
    reward = (tokens[:, 1:] % 2).mean(1, keepdims=True) - baseline
    targets = tokens[:, 1:]
    return {"inputs": tokens[:, :-1], "targets": targets, "mask": targets < 30, "reward": reward}


def rollouts(baseline, model, step, count):
    samples = model.generate([[0]] * count, max_tokens=4, temperature=1.0, seed=step)
    return as_rows(np.array([each.prompt + each.tokens for each in samples]), baseline)


def taken_over(name, place):
    """A copy in which commands take the killed job for one of this release."""
    assert RunLog.open(shutil.copytree(STORED / name, place)).append(Retired(()))
    return place


def job(name, baseline=0.375):
    if name == "fed":
        feed = samebits.Feed(partial(rollouts, baseline), as_rows(np.ones((2, 5), int), 0))
        return samebits.Job(Policy(), feed, TRAIN(), samebits.Optimizer(lr=0.1))
    tokens = np.arange(200).reshape(40, 5) ** 2 % 31
    data = {"inputs": tokens[:, :-1], "targets": tokens[:, 1:]}
    return samebits.Job(Llama(TINY), data, TRAIN(delay=1), samebits.Optimizer(kind="muon", lr=0.1))


def train_until_killed(name):
    saves = []

    def on_event(event):
        if isinstance(event, Saved):
            saves.append(event)
        if len(saves) == 3:
            os.killpg(0, signal.SIGKILL)

    samebits.train(job(name), STORED / name, ranks=2, hosts=2, on_event=on_event)


def make():
    samebits.train(job("increments"), STORED / "increments", ranks=3, until=2)
    every = {"checkpoint.every": 2}
    samebits.train_reference(job("fed", baseline=0.125), STORED / "fed", until=4, overrides=every)
    samebits.rewind(STORED / "fed", 2)
    for name in NAMES:
        line = [sys.executable, "-m", __spec__.name, name]
        subprocess.run(line, start_new_session=True, check=False)
        with tempfile.TemporaryDirectory() as folder:
            shutil.rmtree(STORED / name / "cluster")
            copy = shutil.copytree(STORED / name, Path(folder, "run"))
            samebits.train_reference(job(name), copy, until=samebits.status(copy).step + MORE)
            (STORED / f"{name}.txt").write_text(steps_of(copy))


if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    if sys.argv[1:]:
        train_until_killed(sys.argv[1])
    else:
        make()
