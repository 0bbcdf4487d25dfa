"""Quantizing the operands of the 2B model at TP 8, from main memory and into it, on one core.

python journal/experiments/cold_packing.py [instruction set]
"""

import hashlib
import statistics
import sys
import time

import numpy as np

from samebits.arithmetic import kernels, panels
from samebits.arithmetic.precision import Format

# Lines, depth, leaves, the length of a row in memory if it runs across lines, and the side.
OPERANDS = {
    "a weight": (896, 2560, 1, None, True),
    "a pooled weight": (320, 7168, 16, 2560, True),
    "pooled rows": (256, 7168, 16, None, False),
    "a gradient, transposed": (896, 2048, 1, 896, False),
    "an input, transposed": (320, 2048, 1, 2560, True),
}
VALUES, ROUNDS = 1 << 27, 20

kernels.configure(*sys.argv[1:])
some = kernels.to_bf16(np.random.default_rng(0).standard_normal(VALUES >> 7, np.float32))
memory, room = np.tile(some, 1 << 7), np.ones(VALUES, np.float32)
room = room[-room.ctypes.data % 64 // 4 :]
total, digest = 0.0, hashlib.sha256()
for name, (lines, depth, leaves, across, right) in OPERANDS.items():
    stored = (depth, across) if across else (lines, depth)
    shape = panels.shape(lines, [depth], leaves, Format.INT8)
    read, written = stored[0] * stored[1], shape[0] * shape[1]
    calls = []
    for index in range(VALUES // read):
        x = memory[index * read :][:read].reshape(stored)
        out = room[index * written :][:written].reshape(shape)
        x = x[:, :lines].T if across else x
        calls.append(kernels.pack.bind(out, [x], right, leaves, Format.INT8))
    seconds = []
    for call in calls * ROUNDS:
        began = time.thread_time()
        call()
        seconds.append(time.thread_time() - began)
    digest.update(out)
    total += statistics.median(seconds)
    print(f"{name}: {1e9 * statistics.median(seconds) / lines / depth:.3f} ns a value")
print(f"{kernels.instruction_set()}, digest {digest.hexdigest()[:8]}, all {1e6 * total:.0f} us")
