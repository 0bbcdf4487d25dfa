"""A tiny Llama's held-out loss after 600 steps of Muon on a text's bytes, in rows of four bands.

python journal/experiments/next_precision/long_rows.py TEXT PRECISION:SEED...
"""

import sys

import numpy as np

from samebits import Job, Optimizer, Schedule, Train
from samebits.models.llama import Llama, LlamaConfig
from samebits.reference.trainer import Reference

STEPS, SEQ, HELD_OUT = 600, 512, 100
text = np.fromfile(sys.argv[1], np.uint8).astype(np.int32)
rows = np.lib.stride_tricks.sliding_window_view(text, SEQ + 1)[::SEQ]


def job_on(part, precision, seed):
    model = Llama(LlamaConfig(vocab=256, dim=128, layers=2, heads=2, ffn=256))
    train = Train(STEPS, 2, seed=int(seed), precision=precision, max_tp=1)
    data = {"inputs": part[:, :-1], "targets": part[:, 1:]}
    return Job(model, data, train, Optimizer("muon", lr=3e-3), Schedule(warmup=30))


for each in sys.argv[2:]:
    reference = Reference(job_on(rows[HELD_OUT:], *each.split(":")))
    for _ in range(STEPS):
        reference.step()
    held_out = job_on(rows[:HELD_OUT], *each.split(":")).data
    print(each, f"{reference.evaluate(held_out, HELD_OUT // 2)['loss']:.4f}", flush=True)
