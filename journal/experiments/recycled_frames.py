"""New pages and CPU seconds for two open steps' frames, whose sizes change as a real run's did.

python journal/experiments/recycled_frames.py
"""

import resource
import time
from collections import deque

import numpy as np

from samebits.system import pages, recycling

KIB = 18330, 18253, 15921, 13675, 11232, 11184, 8506, 10152, 6458, 4996, 4543, 7700, 5232, 4927
PARTS = [1, 1, 1, 0.357, 0.357, 0.089, 0.089] * 26  # of that size, for each matrix


def resident():
    """In MB: all of it, and what the kernel can't take back."""
    with open("/proc/self/smaps_rollup") as file:
        found = {x.split()[0]: int(x.split()[1]) >> 10 for x in list(file)[1:]}
    return found["Rss:"], found["Rss:"] - found["LazyFree:"]


pages.release_freed_buffers()
recycling.keep(8 << 30)
random, steps = np.random.default_rng(0), deque()
for kib in KIB:
    began, faults = time.process_time(), resource.getrusage(0).ru_minflt
    if len(steps) == 2:
        steps.popleft()
    steps.append([recycling.empty(int(1024 * kib * x * random.normal(1, 0.08))) for x in PARTS])
    for frame in steps[-1]:
        frame.fill(1)
    faults = resource.getrusage(0).ru_minflt - faults
    used = sum(len(frame) for step in steps for frame in step) >> 20
    print(f"{time.process_time() - began:.2f} s, {faults} faults, {used} MB in use;", *resident())
