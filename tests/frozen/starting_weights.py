"""How starting_weights/ was made, once, by release 0.3.0. Don't make it again.

Each run began from weights, and stopped at step 2 of 4. NAME.txt has all four steps, and
NAME.export is what that release exported at step 2, with its hashes in samebits.json.

tied       a tied Llama, from a dict that has the embedding as lm_head.weight too
own        a user's own model with a RowLinear, and a tensor that it doesn't use
shared     one whose ColumnLinear and RowLinear share a weight, which that release transposed
teacher    a distillation, in which that release gave the teacher the student's weights
buffers    a PyTorch module with an integer buffer
"""

import os
import shutil
import socket
import sys
from pathlib import Path

import numpy as np

import samebits
from samebits import Job, Train, nn
from samebits.data import Zipf
from samebits.models.files import read_arrays
from samebits.models.llama import Llama, LlamaConfig
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
NAMES = ("tied", "own", "shared", "teacher", "buffers")
TIED = LlamaConfig(8, 1, 2, 8, 11, tied=True)
TRAIN = Train(4, 2)
SQUARE = (np.arange(64, dtype=np.float32).reshape(8, 8) % 7 - 3) / 8


class TwoLayers(nn.Module):
    def __init__(self, shared):
        self.up, self.down = nn.ColumnLinear(8, 8, bias=False), nn.RowLinear(8, 8, bias=False)
        if shared:
            self.down.weight = self.up.weight

    def forward(self, batch):
        return nn.mse_loss(self.down(self.up(batch["x"]).tanh()), batch["x"])


class Distillation(nn.Module):
    def __init__(self, student, teacher):
        self.student, self.teacher = student, teacher.requires_grad_(False)

    def forward(self, batch):
        logits = self.student.logits(batch["inputs"])
        wanted = self.teacher.logits(batch["inputs"])
        loss = nn.cross_entropy(logits, batch["targets"], batch["mask"])
        return loss + nn.Loss(((logits - wanted) ** 2).mean(-1), batch["mask"])


def data_of(name):
    if name in ("tied", "teacher"):
        return Zipf(seq=5, vocab=11)
    return {"x": SQUARE, "item": np.arange(8)} if name == "buffers" else {"x": SQUARE}


def _module():
    import torch

    class Module(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.register_buffer("row_of", torch.arange(8).flip(0))
            self.embed = torch.nn.Embedding.from_pretrained(torch.tensor(SQUARE), freeze=False)

        def forward(self, x, item):
            return torch.nn.functional.mse_loss(self.embed(self.row_of[item]), x)

    return Module()


def job_of(name, folder=STORED):
    if name == "tied":
        model, weights = Llama(TIED), read_arrays(folder / "base")
        weights["lm_head.weight"] = weights["model.embed_tokens.weight"]
    elif name == "own":
        model = TwoLayers(shared=False)
        weights = {"up.weight": SQUARE, "down.weight": SQUARE[::-1], "unused": SQUARE[0]}
    elif name == "shared":
        model, weights = TwoLayers(shared=True), {"up.weight": SQUARE}
    elif name == "teacher":
        student, weights = samebits.pretrained(folder / "base")
        model = Distillation(student, samebits.pretrained(folder / "other")[0])
    else:
        model, weights = samebits.from_torch(_module())
    return Job(model, data_of(name), TRAIN, weights=weights)


def freeze(scratch):
    """The runs and exports record their paths, so they are made in `scratch`."""
    socket.gethostname = lambda: "node-a"
    made = scratch / "made"
    made.mkdir(parents=True)
    os.chdir(made)
    for seed, name in enumerate(("base", "other")):
        first = Job(Llama(TIED), data_of("tied"), Train(1, 2, seed=seed))
        samebits.train(first, scratch / name, ranks=1)
        samebits.export(scratch / name, name)
        (made / name / "samebits.json").unlink()
    for name in NAMES:
        samebits.train(job_of(name, made), name, ranks=1, until=2)
        shutil.rmtree(made / name / "cluster", ignore_errors=True)
        samebits.export(name, f"{name}.export")
        copy = shutil.copytree(name, scratch / name)
        samebits.train(job_of(name, made), copy, ranks=1)
        (made / f"{name}.txt").write_text(steps_of(copy))
    shutil.copytree(made, STORED)


if __name__ == "__main__":
    freeze(Path(sys.argv[1]))
