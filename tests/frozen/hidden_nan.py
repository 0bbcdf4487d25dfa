"""How hidden_nan/ was made, once, by release 0.2.0 on AVX-512. Don't make it again.

Every eighth row begins with masked padding that holds NaN. That release skipped those rows' steps.
"""

import socket
from pathlib import Path

import numpy as np

import samebits
from samebits import nn

STORED = Path(__file__).with_suffix("")


class Model(nn.Module):
    def __init__(self):
        self.head = nn.Linear(16, 1)

    def forward(self, batch):
        x, real = batch["x"], batch["real"].bool()
        mixed = nn.where(real.unsqueeze(-1), nn.attention(x, x, x, heads=1, mask=real), 0.0)
        return nn.mse_loss(self.head(mixed), batch["y"], mask=real.unsqueeze(-1))


def data(padding=np.nan):
    x = np.arange(32 * 64 * 16).reshape(32, 64, 16) % 29 / 16 - 1
    real = np.ones((32, 64), bool)
    real[::8, :3] = False
    return {"x": np.where(real[..., None], x, padding), "y": x[..., :1] ** 2, "real": real}


def job(padding=np.nan):
    return samebits.Job(Model(), data(padding), samebits.Train(steps=8, batch=4, non_finite="skip"))


if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    samebits.train_reference(job(), STORED, overrides=["checkpoint.every=4"])
