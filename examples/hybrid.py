"""A model with a causal convolution and the gated delta rule, on packed rows."""

import numpy as np

import samebits
from samebits import nn


class DeltaNet(nn.Module):
    def __init__(self, vocab=32, dim=64, heads=4):
        self.embed = nn.Embedding(vocab, dim)
        self.query, self.key, self.value = (nn.ColumnLinear(dim, dim) for _ in range(3))
        self.conv = nn.CausalConv(dim, 4)
        self.decay, self.beta = nn.ColumnLinear(dim, heads), nn.ColumnLinear(dim, heads)
        self.out = nn.RowLinear(dim, dim)
        self.head = nn.ColumnLinear(dim, vocab, padded=True)

    def forward(self, batch):
        x, documents = self.embed(batch["inputs"]), batch["documents"]
        v = nn.silu(self.conv(self.value(x), documents))
        gates = -nn.softplus(self.decay(x)), self.beta(x).sigmoid()
        mixed = nn.gated_delta_rule(self.query(x), self.key(x), v, *gates, documents=documents)
        return nn.cross_entropy(self.head(x + self.out(mixed)), batch["targets"])


tokens = (np.arange(64)[:, None] + np.arange(17)) % 32
rows = {"inputs": tokens[:, :-1], "targets": tokens[:, 1:], "documents": tokens[:, :-1] // 8}
job = samebits.Job(DeltaNet(), rows, samebits.Train(steps=60, batch=8), samebits.Optimizer(lr=0.01))
samebits.train(job, "runs/delta", ranks=2, tp=2)

(completion,) = samebits.generate("runs/delta", [[8, 9, 10]], max_tokens=3)
assert list(completion.tokens) == [11, 12, 13]
