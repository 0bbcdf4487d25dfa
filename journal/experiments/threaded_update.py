"""Can Python threads share a rank's update and digest? Each takes whole stretches.

python journal/experiments/threaded_update.py
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from samebits.arithmetic import kernels
from samebits.state import digest
from samebits.state.blocks import BLOCK_ELEMENTS, Block

RULE = {"scale": 1.0, "lr": 1e-3, "weight_decay": 0.1, "beta1": 0.9, "beta2": 0.95, "eps": 1e-8}
state = np.ones((4, 1024, 2, BLOCK_ELEMENTS), np.float32)


def update(stretches):
    for index in stretches:
        arrays = state[:, index]
        kernels.adamw(*arrays, None, correction1=1.0, correction2=1.0, **RULE)
        for block in range(2):
            digest.block_lanes(Block(0, "weight", block, 0, 1), arrays[:3, block])


for threads in 1, 2, 4, 16:
    with ThreadPoolExecutor(threads) as pool:
        began = time.perf_counter()
        list(pool.map(update, [iter(range(state.shape[1]))] * threads))
        print(f"{threads} threads: {1e3 * (time.perf_counter() - began):.0f} ms")
