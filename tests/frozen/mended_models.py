"""Models that release 0.3.0 traced wrongly. It ran this file, for mended_models/.

Each run stopped at step 2 of 4, and NAME.txt has all four.

metric    LoRA, with a metric that reads a weight, and a relu before a root
target    LoRA on a frozen imported module, with a target under no_grad
imported  a recurrent layer's dropout, and the other things that `Mixed` says
padded    a published Llama whose config.json names a padding token
"""

import json
import shutil
import sys
from pathlib import Path

import numpy as np

import samebits
from samebits import Job, LoRA, Train, nn
from samebits.arithmetic import random
from samebits.data import Zipf

STORED = Path(__file__).with_suffix("")
_DRAWS = random.normal(21, "x", 0, 0, 2 * 8 * 3 * 4).reshape(2, 8, 3, 4)
DATA = {"x": _DRAWS[0], "y": _DRAWS[1], "ids": np.arange(24).reshape(8, 3) % 5}
DATA["w"] = np.ones((8, 3, 4), np.float32)


class Logged(nn.Module):
    def __init__(self):
        self.up, self.down, self.head = nn.ColumnLinear(4, 4), nn.RowLinear(4, 4), nn.Linear(4, 4)

    def forward(self, batch):
        nn.metric("size", self.up.weight.square().mean())
        hidden = (self.up(batch["x"]).relu() + 1).sqrt()
        return nn.mse_loss(self.head(self.down(hidden).tanh()), batch["y"])


def metric():
    return Job(Logged(), DATA, Train(4, 4), lora=LoRA(rank=2))


def _seeded(module):
    """PyTorch's own random numbers can differ between processors."""
    for name, parameter in module.named_parameters():
        draws = random.normal(21, name, 0, 0, parameter.numel()) / 2
        parameter.data.copy_(parameter.new_tensor(draws).view_as(parameter))
    return samebits.from_torch(module)


def target():
    import torch

    class Bootstrapped(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.up, self.down = torch.nn.Linear(4, 4), torch.nn.Linear(4, 4)

        def forward(self, x, y):
            later = self.down(self.up(y).tanh())
            with torch.no_grad():
                wanted = y + 0.9 * later
            return torch.nn.functional.mse_loss(self.down(self.up(x).tanh()), wanted)

    model, weights = _seeded(Bootstrapped().requires_grad_(False))
    return Job(model, DATA, Train(4, 4), weights=weights, lora=LoRA(rank=2))


def imported():
    import torch

    functional = torch.nn.functional

    class Mixed(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.recurrent = torch.nn.RNN(4, 4, 2, bias=False, batch_first=True, dropout=0.5)
            self.fused = torch.nn.Linear(4, 8, bias=False)
            self.register_buffer("table", torch.arange(20.0).view(5, 4) / 20)

        def forward(self, x, y, ids, w):
            h = self.recurrent(x + functional.embedding(ids, self.table))[0]
            value, gain = self.fused(h).chunk(2, -1)
            h = (value * gain.detach())[:, None]
            weights = functional.dropout((h @ h.mT).softmax(-1), 0.25, self.training)
            h = (weights @ h / (weights.sum(-1, keepdim=True) + 1))[:, 0]
            with torch.autocast("cpu", enabled=False):
                h = h @ self.table[:4]
            mean = (h.square() * w).sum() / w.sum()
            return {"loss": functional.l1_loss(h, y, weight=w), "metrics": {"mean": mean}}

    model, weights = _seeded(Mixed())
    return Job(model, DATA, Train(4, 4, precision="bf16"), weights=weights)


def padded():
    model, weights = samebits.pretrained(STORED / "base")
    return Job(model, Zipf(seq=5, vocab=11), Train(4, 2), weights=weights)


JOBS = {make.__name__: make for make in (metric, target, imported, padded)}


def steps_of(run):
    return "".join(f"{step.step} {step.digest}\n" for step in samebits.committed_steps(run))


def freeze(scratch):
    shutil.copytree(STORED.parent / "replaced_layer" / "base", STORED / "base")
    keys = json.loads((config := STORED / "base" / "config.json").read_text())
    config.write_text(json.dumps(keys | {"pad_token_id": 1}, indent=2) + "\n")
    for name, make in JOBS.items():
        job = make()
        job.sources = json.loads(json.dumps(job.sources).replace(str(STORED), "/models"))
        samebits.train_reference(job, STORED / name, until=2)
        shutil.rmtree(STORED / name / "cluster", ignore_errors=True)
        samebits.train_reference(make(), scratch / name, plain=True)
        (STORED / f"{name}.txt").write_text(steps_of(scratch / name))


if __name__ == "__main__":
    freeze(Path(sys.argv[1]))
