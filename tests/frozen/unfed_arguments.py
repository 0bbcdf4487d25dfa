"""How unfed_arguments/ was made, once. Don't make it again.

Its module takes arguments for which its data has no field.
"""

import shutil
import socket
import tempfile
from pathlib import Path

import numpy as np

import samebits
from tests import needs

STORED = Path(__file__).with_suffix("")
ROWS = {"input_ids": np.arange(16).reshape(4, 4) % 7, "labels": np.arange(4) % 2}


def wrapped_job(causal, data):
    torch = needs.module("torch")
    functions = torch.nn.functional

    class Classifier(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.embed, self.head = torch.nn.Embedding(7, 4), torch.nn.Linear(4, 2)

        def forward(self, input_ids, labels, attention_mask=None, scale=1.0, unused=None):
            h = self.embed(input_ids)[:, None]
            h = functions.scaled_dot_product_attention(h, h, h, is_causal=causal)[:, 0]
            h = h if attention_mask is None else h * attention_mask[..., None]
            return functions.cross_entropy(self.head(h.mean(1)) * scale, labels)

    torch.manual_seed(0)
    model, weights = samebits.from_torch(Classifier())
    return samebits.Job(model, data, samebits.Train(2, 2), weights=weights)


def make():
    socket.gethostname = lambda: "host"
    with tempfile.TemporaryDirectory() as run:
        samebits.train_reference(wrapped_job(False, ROWS), run)
        shutil.copytree(run, STORED / "run", ignore=shutil.ignore_patterns("cluster"))


if __name__ == "__main__":
    make()
