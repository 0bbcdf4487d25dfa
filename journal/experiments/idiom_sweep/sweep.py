"""Trains each idiom in samebits and in PyTorch. Usage: sweep.py PART PARTS [TEXT...]"""

import linecache
import sys
import tempfile
import warnings

import numpy as np
import torch
from idioms import idioms
from torch import nn
from torch.utils.checkpoint import checkpoint

import samebits

ROWS, STEPS, RATE = 24, 2, 0.02
VALUES, CHANGES = 1e-5, 2e-4  # of the largest magnitude
draw = np.random.default_rng(0)
DATA = {name: draw.normal(size=(ROWS, 5, 8)).astype("f4") for name in "xy"}
DATA |= {"ids": draw.integers(0, 4, (ROWS, 5)), "wt": draw.random((ROWS, 5), "f4") + 0.05}
DATA["keep"] = np.arange(5) < draw.integers(1, 6, (ROWS, 1))
DATA["labels"] = np.where(DATA["keep"], DATA["ids"], -100)


def compiled(code):
    *before, last = code.replace("; ", "|").split("|")
    head = "def run(s, h, z, y, ids, keep, wt, labels, each):"
    text = "\n    ".join([head, *before, f"return {last}\n"])
    linecache.cache["idiom"] = (len(text), None, text.splitlines(True), "idiom")
    names = {"torch": torch, "F": nn.functional, "checkpoint": checkpoint}
    exec(compile(text, "idiom", "exec"), names)
    return names["run"]


class Net(nn.Module):
    def __init__(self, kind, code):
        super().__init__()
        torch.manual_seed(0)
        self.up, self.lin, self.norm = nn.Linear(8, 8), nn.Linear(8, 8), nn.LayerNorm(8)
        self.emb, self.head = nn.Embedding(8, 8), nn.Parameter(torch.randn(512, 40) / 16)
        self.w, self.m = nn.Parameter(torch.randn(8) / 2), nn.Parameter(torch.randn(8, 8) / 3)
        self.register_buffer("picks", torch.tensor([3, 0, 3]))
        self.register_buffer("band", torch.ones(5, 5, dtype=bool).tril().triu(-2))
        if kind == "module":
            self.part = eval(code)
            code = "h + s.part(ids)" if "Embedding" in code else "s.part(h)"
            code += "[0]" * isinstance(self.part, nn.RNNBase)
        self.kind, self.run = "layer" if kind == "module" else kind, compiled(code)

    def forward(self, x, y, ids, keep, wt, labels):
        h = self.up(x)
        if self.kind == "layer":
            h = self.run(self, h, None, y, ids, keep, wt, labels, None)
        h = h.reshape(len(x), -1)
        z = (h @ self.head[: h.shape[1]]).view(-1, 5, 8)
        if self.kind == "layer":
            return {"loss": nn.functional.mse_loss(z, y), "z": z, "metrics": {}}
        each = nn.functional.cross_entropy(z.mT, labels, reduction="none")
        own = self.run(self, h, z, y, ids, keep, wt, labels, each)
        if self.kind == "loss":
            return {"loss": own, "metrics": {}}
        return {"loss": nn.functional.mse_loss(z, y), "metrics": {"m": own}}


def numbers(out, when):
    found = {"loss": out["loss"]} | out["metrics"]
    return {f"{name} {when}": float(x) for name, x in found.items()}


def in_pytorch(module):
    def call():
        return module(**{name: torch.tensor(x) for name, x in DATA.items()})

    found, sgd = {}, torch.optim.SGD(module.parameters(), lr=RATE)
    for step in range(1, STEPS + 1):
        sgd.zero_grad()
        found |= numbers(out := call(), step)
        out["loss"].backward()
        sgd.step()
    module.eval()
    with torch.no_grad():
        found |= numbers(out := call(), "held out")
    found |= {"output": out["z"].numpy()} if "z" in out else {}
    return found, {name: x.numpy() for name, x in module.state_dict().items()}


def in_samebits(module, run, predicts):
    model, weights = samebits.from_torch(module)
    train = samebits.Train(STEPS, ROWS, leaf_rows=3)
    sgd = samebits.Optimizer(kind="sgd", lr=RATE, momentum=0.0, clip=0.0)
    job = samebits.Job(model, DATA, train, sgd, samebits.Schedule(kind="constant"), weights=weights)
    samebits.train_reference(job, run, threads=1)
    found = {}
    for step in samebits.committed_steps(run):
        found |= {f"loss {step.step}": step.loss, f"m {step.step}": step.metrics.get("train/m")}
    held = samebits.evaluate(run, DATA, ranks=1)
    found |= {"loss held out": held.loss, "m held out": held.metrics.get("m")}
    if predicts:
        found["output"] = samebits.predict(run, DATA, ranks=1)
    return found, samebits.state_dict(run)


def gap(ours, theirs, floor):
    ours, theirs = np.asarray(ours, float), np.asarray(theirs, float)
    if ours.shape != theirs.shape or not np.isfinite(ours).all():
        return np.inf
    return np.abs(ours - theirs).max() / max(np.abs(theirs).max(), floor)


def verdict(kind, code):
    try:
        theirs, end = in_pytorch(Net(kind, code))
        assert all(np.isfinite(x).all() for x in (*theirs.values(), *end.values())), "not finite"
    except Exception as error:
        return "invalid", repr(error)
    try:
        with tempfile.TemporaryDirectory() as run:
            ours, weights = in_samebits(Net(kind, code), run, "output" in theirs)
    except samebits.Refused as error:
        return "caught" if "differs from" in str(error) else "refused", str(error)
    except Exception as error:
        return "crashed", repr(error)
    gaps = {name: gap(ours[name], x, 0.1) / VALUES for name, x in theirs.items()}
    for name, x in Net(kind, code).state_dict().items():
        if not nn.parameter.is_lazy(x) and x.is_floating_point():
            floor = 2e-3 * float(x.abs().max()) + 1e-5  # A change is rounded as its weight is.
            gaps[name] = gap(weights[name] - x.numpy(), end[name] - x.numpy(), floor) / CHANGES
    worst = max(gaps, key=gaps.get)
    return "agrees" if gaps[worst] <= 1 else "silent", f"{worst}: {gaps[worst]:.2g} of the limit"


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    part, parts, *texts = sys.argv[1:]
    chosen = [each for each in idioms() if not texts or any(text in each[1] for text in texts)]
    for kind, code in chosen[int(part) :: int(parts)]:
        result, reason = verdict(kind, code)
        print(result, kind, code, " ".join(reason.split())[:260], sep="\t", flush=True)
