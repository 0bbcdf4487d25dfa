"""A model that reports metrics, with two held-out sets, tracked in a local MLflow store.

pip install mlflow
python examples/track_with_mlflow.py runs/waves mlflow.db
mlflow ui --backend-store-uri sqlite:///mlflow.db
"""

import sys
from pathlib import Path

import mlflow
import numpy as np

import samebits
from samebits import nn
from samebits.arithmetic import elementary, random


class Classifier(nn.Module):
    def __init__(self):
        self.up, self.down = nn.ColumnLinear(16, 64), nn.RowLinear(64, 4)

    def forward(self, batch):
        logits = self.down(nn.gelu(self.up(batch["wave"])))
        entropy = nn.cross_entropy(logits, batch["pitch"])
        penalty = 1e-3 * logits.square().mean()
        nn.metric("entropy", entropy)
        nn.metric("penalty", penalty)
        nn.metric("accuracy", nn.argmax(logits, -1) == batch["pitch"])
        return entropy + penalty


def waves(name, rows, noise):
    """Which of four pitches does a noisy wave have?"""
    pitch, phase = np.arange(rows) % 4, 7 * random.uniform(0, f"{name} phase", 0, 0, rows)
    wave = elementary.sin(phase[:, None] + (pitch[:, None] + 1) * np.arange(16) / 3)
    hiss = random.uniform(0, f"{name} noise", 0, 0, wave.size).reshape(wave.shape) - 0.5
    return {"wave": wave + noise * hiss, "pitch": pitch}


job = samebits.Job(
    Classifier(),
    waves("training", 4096, noise=2),
    samebits.Train(steps=100, batch=64, leaf_rows=16),
    samebits.Optimizer(lr=1e-2),
    held_out_sets={"clean": waves("clean", 256, noise=0), "noisy": waves("noisy", 256, noise=4)},
)

if __name__ == "__main__":
    run, database = sys.argv[1:]
    mlflow.set_tracking_uri(f"sqlite:///{Path(database).absolute()}")
    with mlflow.start_run(run_name=run):
        mlflow.set_tag("spec", job.spec.hash)
        samebits.train(
            job,
            run,
            ranks=2,
            overrides={"eval.every": 20, "eval.norms_every": 10},
            on_step=lambda record: mlflow.log_metrics(record.scalars(), step=record.step),
        )
