"""A Llama with a changed block: normalized queries and keys, a squared ReLU, and parallel branches.

On one machine:            python examples/changed_block.py runs/changed
On every host of several:  python examples/changed_block.py /shared/runs/changed join
"""

import sys

import numpy as np

import samebits
from samebits import nn
from samebits.models.llama import Llama, LlamaConfig


class ParallelBlock(nn.Module):
    def __init__(self, dim, heads, ffn):
        self.heads, head_dim = heads, dim // heads
        self.rotary = nn.rotary_frequencies(head_dim, 10_000.0)
        self.norm = nn.RMSNorm(dim)
        self.query, self.key, self.value = (nn.ColumnLinear(dim, dim, False) for _ in range(3))
        self.query_norm, self.key_norm = nn.RMSNorm(head_dim), nn.RMSNorm(head_dim)
        self.out = nn.RowLinear(dim, dim, bias=False)
        self.up, self.down = nn.ColumnLinear(dim, ffn), nn.RowLinear(ffn, dim)

    def each_head(self, norm, x):
        batch, length, _ = x.shape
        return norm(x.reshape(batch, length, self.heads, -1)).reshape(x.shape)

    def forward(self, x):
        h = self.norm(x)
        q = self.each_head(self.query_norm, self.query(h))
        k = self.each_head(self.key_norm, self.key(h))
        attended = nn.attention(q, k, self.value(h), self.heads, rotary=self.rotary)
        return x + self.out(attended) + self.down(nn.relu(self.up(h)) ** 2)


model = Llama(LlamaConfig(dim=64, layers=2, heads=4, ffn=192, vocab=256, tied=True))
model.blocks = [ParallelBlock(64, 4, 192) for _ in model.blocks]

text = np.frombuffer(b"The same bits, on any number of processes. " * 200, np.uint8)
rows = np.lib.stride_tricks.sliding_window_view(text, 33)
data = {"inputs": rows[:, :-1], "targets": rows[:, 1:]}
job = samebits.Job(model, data, samebits.Train(steps=150, batch=16), samebits.Optimizer(lr=5e-3))

if __name__ == "__main__":
    start = samebits.join if sys.argv[2:] == ["join"] else samebits.train
    start(job, sys.argv[1], ranks=4, tp=2)
    (completion,) = samebits.generate(sys.argv[1], "The same", tokenizer="bytes", max_tokens=24)
    print(f"The same{completion.text}")
