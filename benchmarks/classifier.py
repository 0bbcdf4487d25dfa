"""The classifier, which a config alone can't describe, written as a user's own model."""

import sys
from typing import Any

import msgspec
import numpy as np

import samebits
from benchmarks.workload import Shape, Workload
from samebits import nn


class Classifier(nn.Module):
    def __init__(self, shape: Shape) -> None:
        self.stem = nn.Linear(shape.features, shape.dim)
        self.blocks = nn.ModuleList(
            nn.Sequential(
                nn.ColumnLinear(shape.dim, shape.hidden, bias=True),
                nn.GELU("tanh"),
                nn.RowLinear(shape.hidden, shape.dim, bias=True),
            )
            for _ in range(shape.layers)
        )
        self.head = nn.Linear(shape.dim, shape.vocab)

    def forward(self, batch: dict[str, nn.Tensor]) -> nn.Loss:
        x = self.stem(batch["features"])
        for block in self.blocks:
            x = x + block(x)
        return nn.cross_entropy(self.head(x), batch["labels"])


def arguments(workload: Workload) -> dict[str, Any]:
    """What `samebits.train` needs for `workload`, be it the classifier or a built-in model."""
    shape = workload.shape
    if shape.kind != "mlp":
        return {"job": workload.path, "overrides": workload.overrides}
    size = workload.train.batch, shape.features
    features = np.random.default_rng(workload.train.seed).standard_normal(size, np.float32)
    data = {"features": features, "labels": features[:, : shape.vocab].argmax(1)}
    settings = [each for each in workload.overrides if each.startswith(("layout.", "checkpoint."))]
    job = samebits.Job(Classifier(shape), data, workload.train, workload.optimizer)
    return {"job": job, "overrides": settings}


if __name__ == "__main__":
    from functools import partial

    from samebits.cli.display import show

    workload, run, until = msgspec.json.decode(sys.argv[1], type=tuple[Workload, str, int])
    show(partial(samebits.train, run=run, until=until, **arguments(workload)))
