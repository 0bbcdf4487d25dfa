"""Attention's forward pass in bfloat16 and in int8, in turn: the best and the median ns a score.

python journal/experiments/next_precision/attention_times.py [ISA]
"""

import sys
import time

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.int8_attention import BAND, band_words
from samebits.arithmetic.precision import Format
from samebits.system import pages

CASES = {  # queries, keys, the heads that share them, features, and the length of a document
    "256 tokens, heads of 64": (256, 256, 1, 64, 256),
    "2,048, 80": (2048, 2048, 4, 80, 2048),
    "8,192, 128": (8192, 8192, 4, 128, 8192),
    "documents of 300": (8192, 8192, 4, 128, 300),
    "documents of 20": (8192, 8192, 4, 128, 20),
    "decoding at 2,048": (1, 2048, 4, 128, 2048),
    "decoding at 200": (1, 200, 4, 128, 200),
    "decoding at 1,000, a head of 64 alone": (1, 1000, 1, 64, 1000),
}

kernels.configure(*sys.argv[1:])
random = np.random.default_rng(0)
for name, (queries, keys, group, size, length) in CASES.items():
    shapes = (1, queries, group, size), (1, keys, 1, size), (1, keys, 1, size)
    q, k, v = (kernels.to_bf16(random.standard_normal(x, np.float32)) for x in shapes)
    at = np.arange(keys - queries, keys, dtype=np.int32)[None]
    options = {"offsets": at[:, 0], "spans": np.stack([at - at % length, at + 1])}
    if queries == 1:
        shape = 1, keys // BAND, band_words(size, size)
        slots = pages.zeros(4 * np.prod(shape)).view(np.float32).reshape(shape)
        options["bands"] = slots, np.zeros(shape[:2], np.int32)
    calls = {
        x: kernels.attention.bind(
            q.copy(), q, k, v, 0.1, group, 0, x, positions=at % length, **options
        )
        for x in (Format.BF16, Format.INT8)
    }
    scores, times = group * np.sum(at % length + 1), {x: [] for x in calls}
    for _ in range(5 if scores > 1e7 else 25):
        for operands, call in calls.items():
            began = time.perf_counter()
            call()
            times[operands].append(1e9 * (time.perf_counter() - began) / scores)
    cells = (f"{x.name} {min(t):.2f}, {np.median(t):.2f}" for x, t in times.items())
    print(name, *cells, sep=" | ", flush=True)
