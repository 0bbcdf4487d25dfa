"""A host whose job has a feed. Its rewards never repeat, and it writes down each call's rows."""

import hashlib
import json
import sys
import time
import tomllib
from pathlib import Path

import numpy as np

import samebits
from samebits import nn
from samebits.models.llama import Llama, LlamaConfig
from tests import feeds
from tests.promises import client

EXAMPLE = feeds.EXAMPLE | {"call": np.ones((2, 1))}


class Policy(feeds.Policy):
    def __init__(self):
        self.lm = Llama(LlamaConfig(dim=32, layers=2, heads=4, ffn=64, vocab=feeds.VOCAB))

    def forward(self, batch):
        nn.metric("call", batch["call"])
        return super().forward(batch)


def hash_of(rows):
    values = b"".join(np.asarray(rows[name], np.float32).tobytes() for name in sorted(EXAMPLE))
    return hashlib.sha256(values).hexdigest()


def main(config, run, options):
    def rollouts(model, step, count):
        began, number = time.monotonic(), int(np.random.default_rng().integers(1 << 16))
        rows = feeds.unrepeatable(model, step, count) | {"call": np.full((count, 1), number / 1)}
        call = {"step": step, "number": number, "began": began, "hash": hash_of(rows)}
        with Path(config).with_name("calls").open("a") as file:
            file.write(json.dumps(call) + "\n")
        return rows

    tables, options = tomllib.loads(Path(config).read_text()), json.loads(options)
    for key in list(options["overrides"]):
        table, _, name = key.partition(".")
        if table in tables:
            tables[table][name] = options["overrides"].pop(key)
    job = samebits.Job(
        Policy(),
        samebits.Feed(rollouts, EXAMPLE),
        samebits.Train(**tables["train"]),
        samebits.Optimizer(**tables["optimizer"]),
        samebits.Schedule(**tables["schedule"]),
    )
    return client.main(job, run, json.dumps(options))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
