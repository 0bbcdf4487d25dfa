"""A small policy that learns from its own samples. Run as `python -m tests.feeds`, it trains."""

import json
import os
import sys
import time
from pathlib import Path

import numpy as np

import samebits
from samebits import nn
from samebits.models.llama import Llama, LlamaConfig
from samebits.store.log.entries import Steps
from samebits.store.log.run_log import RunLog

SEQ, VOCAB, NEW = 8, 32, 6
EXAMPLE = {
    "inputs": np.ones((2, SEQ), int),
    "targets": np.ones((2, SEQ), int),
    "mask": np.ones((2, SEQ), bool),
    "log_probs": np.zeros((2, SEQ)),
    "reward": np.ones((2, 1)),
}


class Policy(nn.Module):
    def __init__(self):
        self.lm = Llama(LlamaConfig(dim=32, layers=2, heads=2, ffn=64, vocab=VOCAB))

    def forward(self, batch):
        loss = nn.cross_entropy(self.lm.logits(batch["inputs"]), batch["targets"], batch["mask"])
        nn.metric("off_policy", (-loss.values != batch["log_probs"]).float(), batch["mask"])
        return nn.Loss(loss.values * batch["reward"], batch["mask"])


def sampled(model, step, count):
    """Rows that the weights and the step alone decide. Odd tokens earn a reward."""
    prompts = [[1, 2, 3]] * count
    completions = model.generate(prompts, max_tokens=NEW, temperature=1.0, seed=step)
    tokens = np.array([each.prompt + each.tokens for each in completions])
    return {
        "inputs": tokens[:, :-1],
        "targets": tokens[:, 1:],
        "mask": np.tile(np.arange(SEQ) >= SEQ - NEW, (count, 1)),
        "log_probs": [[0.0] * (SEQ - NEW) + list(each.log_probs) for each in completions],
        "reward": (tokens[:, -NEW:] % 2).mean(1, keepdims=True) - 0.5,
    }


def unrepeatable(model, step, count):
    """Rewards that differ in every call, so that a step which got new rows has a new digest."""
    rows = sampled(model, step, count)
    return rows | {"reward": rows["reward"] + np.random.default_rng().normal(0, 0.1, (count, 1))}


def never(model, step, count):
    raise AssertionError(f"The function was called for step {step}.")


def job(function=sampled, steps=6, held_out=None, optimizer=None, **train):
    train = samebits.Train(**{"steps": steps, "batch": 8, "leaf_rows": 1} | train)
    optimizer = samebits.Optimizer(**{"lr": 3e-3} | (optimizer or {}))
    feed = samebits.Feed(function, EXAMPLE)
    return samebits.Job(Policy(), feed, train, optimizer, held_out=held_out)


def history(run):
    """Each committed step's digest, and the hash of its rows."""
    return [(record.digest, record.fed) for record in samebits.committed_steps(run)]


def every_record(run):
    """Those of redone and voided steps too."""
    entries = (record.entry for record in RunLog.open(run).history())
    return [record for entry in entries if isinstance(entry, Steps) for record in entry.records]


def held_at_a_trap(function, trap):
    """The first call after the file `trap` appears writes its process id, and waits."""

    def held(model, step, count):
        if trap.with_suffix(f".fail-{os.getpid()}").exists():
            raise TimeoutError
        sprung = trap.with_suffix(".sprung")
        try:
            trap.rename(sprung)
        except FileNotFoundError:
            return function(model, step, count)
        trap.with_suffix(".pid").symlink_to(str(os.getpid()))
        while sprung.exists():
            time.sleep(0.01)
        return function(model, step, count)

    return held


def main(command, run, function, trap, train, options):
    def on_event(event):
        print(event)
        while Path(trap).with_suffix(f".callback-{os.getpid()}").exists():
            time.sleep(0.01)

    own = None
    if function:
        own = job(held_at_a_trap(globals()[function], Path(trap)), **json.loads(train))
    try:
        getattr(samebits, command)(own, run, on_event=on_event, **json.loads(options))
    except samebits.SamebitsError as error:
        print(error)
        sys.exit(error.exit_code)


if __name__ == "__main__":
    main(*sys.argv[1:])
