"""A small mixture of experts, from `nn.Router` and `nn.Experts`."""

import numpy as np

import samebits
from samebits import nn


class Sparse(nn.Module):
    def __init__(self, vocab=32, dim=32):
        self.embed, self.head = nn.Embedding(vocab, dim), nn.Linear(dim, vocab)
        self.router = nn.Router(dim, experts=8, choices=2, balancing_loss=0.01)
        self.experts = nn.Experts(dim, hidden=16, count=8)

    def forward(self, batch):
        x = self.embed(batch["inputs"])
        routing = self.router(x)
        x = x + self.experts(x, routing.chosen, routing.weights)
        return nn.cross_entropy(self.head(x), batch["targets"])


tokens = (np.arange(64)[:, None] + np.arange(17)) % 32
rows = {"inputs": tokens[:, :-1], "targets": tokens[:, 1:]}
job = samebits.Job(Sparse(), rows, samebits.Train(steps=40, batch=8), samebits.Optimizer(lr=0.01))
samebits.train(job, "runs/sparse", ranks=2, tp=2)
print(samebits.committed_steps("runs/sparse")[-1].metrics)
