"""Small runs to evaluate, generate from and export."""

import numpy as np

import samebits
from samebits import nn
from samebits.arithmetic import kernels
from samebits.inference.opening import open_model
from tests.nn import harness

SEQ = 24
_MODELS = {
    "llama": "kv_heads = 3\nffn = 72",
    "gpt2": f"positions = {SEQ}\ndropout = 0.1",
}


def config(folder, kind="llama", precision="fp32"):
    path = folder / "config.toml"
    path.write_text(
        f'[model]\nkind = "{kind}"\ndim = 48\nlayers = 2\nheads = 6\nvocab = 257\n{_MODELS[kind]}\n'
        f'[data]\nkind = "pydoc"\nseq = {SEQ}\nheld_out = 37\n'
        f'[train]\nsteps = 20\nbatch = 8\nprecision = "{precision}"\n'
        "[optimizer]\nlr = 0.01\n[checkpoint]\nevery = 10\n"
    )
    return path


def training_logits(run, tokens):
    """What the training forward pass gives for one row that starts with `tokens`."""
    trained = open_model(run)
    weights = {}
    for info in trained.graph.parameters:
        rows = np.zeros(info.shape, np.float32)
        rows[: info.rows] = trained.weights.read(info.name, 0, info.rows)
        weights[info.name] = kernels.to_bf16(rows) if info.downcast else rows
    row = np.zeros((1, trained.seq), np.int32)
    row[0, : len(tokens)] = tokens
    batch = {"inputs": row, "targets": row, "mask": row >= 0}
    return harness.predict(trained.graph, weights, batch)[0, : len(tokens)]


class Classifier(nn.Module):
    def __init__(self):
        self.hidden = nn.ColumnLinear(5, 12)
        self.out = nn.RowLinear(12, 3)

    def forward(self, batch):
        return nn.cross_entropy(self.out(nn.relu(self.hidden(batch["x"]))), batch["label"])


def points(count, seed):
    x = np.random.default_rng(seed).normal(size=(count, 5))
    return {"x": x, "label": x[:, :3].argmax(1)}


def classifier_run(folder):
    train = samebits.Train(steps=40, batch=16, leaf_rows=4)
    job = samebits.Job(Classifier(), points(200, 0), train, samebits.Optimizer(lr=0.05))
    samebits.train_reference(job, folder / "classifier")
    return folder / "classifier"
