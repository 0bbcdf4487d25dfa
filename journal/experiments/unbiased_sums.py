"""How integer sums learn with fixed offsets and with drawn ones, and the bits that they take.

Each line is one job with three seeds, on the reference trainer. Run it with a task's name.
"""

import sys
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from samebits import Job, Optimizer, Schedule, Train, nn
from samebits.arithmetic import _native
from samebits.models.llama import Llama, LlamaConfig
from samebits.reference.trainer import Reference

STEPS, LENGTH = 300, 32
CONFIG = LlamaConfig(48, 2, 2, 96, 256)
PAGES = sorted(Path(__file__).parents[2].glob("docs/canonical-order/*.md"))


def text():
    tokens = np.frombuffer(b"".join(page.read_bytes() for page in PAGES), np.uint8)
    return np.lib.stride_tricks.sliding_window_view(np.int32(tokens), LENGTH + 1)[::7]


def language():
    return Llama(CONFIG), {"inputs": text()[:, :-1], "targets": text()[:, 1:]}


class Preference(Llama):
    """DPO against a uniform reference. Each weight is used twice."""

    def forward(self, batch):
        chosen, rejected = (
            nn.cross_entropy(self.logits(x[:, :-1]), x[:, 1:]).values.sum(1)
            for x in (batch["chosen"], batch["rejected"])
        )
        return -nn.logsigmoid(0.1 * (rejected - chosen)).mean()


def preference():
    """The rejected text has two pairs of neighbours swapped."""
    order = np.arange(LENGTH + 1)
    order[[10, 11, 22, 23]] = 11, 10, 23, 22
    return Preference(CONFIG), {"chosen": text(), "rejected": text()[:, order]}


class Rewarded(Llama):
    def forward(self, batch):
        losses = nn.cross_entropy(self.logits(batch["inputs"]), batch["targets"])
        nn.metric("unweighted", losses)
        return (losses.values * batch["reward"]).mean()


def rewards():
    """About one step in five has a gradient."""
    reward = np.random.default_rng(0).random((len(text()), 1)) < 0.028
    return Rewarded(CONFIG), language()[1] | {"reward": np.float32(reward)}


class Measured(Reference):
    def gradients(self, step):
        found = super().gradients(step)
        if self.graph.integer_sums and step > STEPS // 2 and found[0]:
            pairs = ((x, self.arrays[name][-1][:, :1]) for name, x in found[2].items())
            sums = np.concatenate([np.rint(x.reshape(len(x), -1) / q).ravel() for x, q in pairs])
            room = np.empty(6 * len(sums), np.uint8)
            self.bits.append(8 * _native.encode_integers(np.int32(sums), room) / len(sums))
        return found


def run(task, kind, delay, sums, seed):
    gradients = "fp32" if sums == "float" else "integer"
    train = Train(STEPS, 8, seed=seed, gradients=gradients, delay=delay)
    job = Job(*task(), train, Optimizer(kind, lr=3e-3), Schedule("cosine", 20))
    trainer = Measured(job.with_spec(replace(job.spec, unbiased_sums=sums == "drawn")))
    trainer.bits = []
    last = [trainer.step() for _ in range(STEPS)][-50:]
    loss = np.mean([step.metrics.get("train/unweighted", step.loss) for step in last])
    return loss, np.mean(trainer.bits or [32])


if __name__ == "__main__":
    for kind, delay in ("adamw", 0), ("muon", 0), ("muon", 1):
        for sums in ("float", "fixed", "drawn")[delay:]:
            found = np.array([run(globals()[sys.argv[1]], kind, delay, sums, x) for x in range(3)])
            losses = " ".join(f"{loss:.3f}" for loss in found[:, 0])
            print(kind, delay, sums, losses, f"{found[:, 1].mean():.2f} bits", flush=True)
