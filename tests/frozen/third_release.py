"""How third_release/ was made, once, by release 0.3.0. Don't make it again.

Several hosts trained each run on later_runs/inputs, and stopped before its end. NAME.txt has all of
its steps: a copy of the run went on, and the plain interpreter replayed them.

integer   integer sums with AdamW in fp32, on the mixture, with its ramp and skipped steps
delayed   the same in int8 with Muon and a delay. It was amended three times, once after a rewind,
          and one more amendment is still to come.
weighted  a PyTorch module whose loss is divided by its tokens' weights
"""

import shutil
import socket
import sys
from pathlib import Path

import numpy as np

import samebits
from tests.frozen.later_runs import INPUTS, images, steps_of

STORED = Path(__file__).with_suffix("")
INTEGER = {
    "train.gradients": "integer",
    "train.steps": 50,
    "train.skip": [7],
    "eval.norms_every": 9,
}
SPECS = {
    "integer": INTEGER | {"train.precision": "fp32", "optimizer.kind": "adamw"},
    "delayed": INTEGER | {"train.delay": 1},
}
PLACES = {
    "data.sources.packed.files": str(INPUTS / "packed.npy"),
    "data.sources.packed.mask": str(INPUTS / "packed.mask.npy"),
    "data.sources.stream.files": str(INPUTS / "stream.npy"),
}


def weighted_data():
    data = images()
    return data | {"weight": np.abs(data["x"][:, 0, 1, 0])}


def weighted_job():
    import torch

    class Module(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.up, self.head = torch.nn.Linear(36, 8), torch.nn.Linear(8, 3)

        def forward(self, x, label, weight):
            logits = self.head(self.up(x.flatten(1)).relu())
            losses = torch.nn.functional.cross_entropy(logits, label, reduction="none")
            return (losses * weight).sum() / weight.sum()

    torch.manual_seed(0)
    model, weights = samebits.from_torch(Module())
    return samebits.Job(model, weighted_data(), samebits.Train(12, 6, seed=13), weights=weights)


def replay(run, name, isa=None, **options):
    overrides = (PLACES if name in SPECS else {}) | ({"layout.isa": isa} if isa else {})
    data = None if name in SPECS else weighted_data()
    return samebits.replay(run, data=data, overrides=overrides, **options)


def resume(run, name, inputs=INPUTS, **options):
    if name in SPECS:
        samebits.train(inputs / "mixture.toml", run, overrides=SPECS[name], **options)
    else:
        samebits.train(samebits.stored_job(run, weighted_data()), run, **options)


def freeze(scratch):
    """The runs record the paths of their inputs, which are copied to `scratch` for that reason."""
    inputs = shutil.copytree(INPUTS, scratch / "inputs")
    socket.gethostname = lambda: "node-a"
    hosts = {"inputs": inputs, "ranks": 6, "hosts": 3, "threads": 1}
    resume(STORED / "integer", "integer", until=1, **hosts)
    resume(STORED / "integer", "integer", until=20, **hosts)

    resume(run := STORED / "delayed", "delayed", until=1, **hosts)
    samebits.amend(run, {"optimizer.lr": 2e-3}, step=12, reason="a lower rate")
    samebits.amend(run, {"train.batch": 9, "data.sources.stream.weight": 2}, step=28)
    resume(run, "delayed", until=34, **hosts)
    samebits.rewind(run, 27)
    samebits.amend(run, {"train.skip": [7, 31], "eval.every": 4}, step=31)
    resume(run, "delayed", until=36, **hosts)
    samebits.amend(run, {"train.steps": 44, "schedule.decay": 5}, step=40)

    samebits.train(weighted_job(), STORED / "weighted", ranks=2, hosts=2, until=7)
    for name in (*SPECS, "weighted"):
        shutil.rmtree(STORED / name / "cluster", ignore_errors=True)
        resume(copy := shutil.copytree(STORED / name, scratch / name), name, inputs, ranks=1)
        if not replay(copy, name, plain=True).ok:
            raise SystemExit(f"The plain interpreter disagrees about {name}.")
        (STORED / f"{name}.txt").write_text(steps_of(copy))


if __name__ == "__main__":
    freeze(Path(sys.argv[1]))
