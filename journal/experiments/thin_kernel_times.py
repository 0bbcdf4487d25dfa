"""GB/s of decoding's kernels on cold weights, for several builds that take turns in one process.

python journal/experiments/thin_kernel_times.py THREADS ONE.so OTHER.so
"""

import importlib.util
import sys
import threading
import time

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.machine import instruction_set
from samebits.arithmetic.precision import Format
from samebits.system import pages

WEIGHTS = pages.zeros(256 << 20).view(np.uint16)
WEIGHTS[:] = 0x3C00


def loaded(path, threads):
    spec = importlib.util.spec_from_file_location("_native", path)
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    module.configure(module.instruction_sets().index(instruction_set()), threads)
    for number in range(1, threads):
        threading.Thread(target=module.serve, args=[number], daemon=True).start()
    return module


def products(m, n, k, leaves):
    """With leaves, the weights are by inputs, as in a row-parallel layer."""
    a, out = np.ones((m, k), "f4"), np.empty((m, n), "f4")
    for flat in WEIGHTS[: len(WEIGHTS) // (n * k) * n * k].reshape(-1, n * k):
        b = flat.reshape(n, k).T if leaves == 1 else flat.reshape(k, n)
        yield kernels.matmul.bind(out, a, b, leaves=leaves, operands=Format.BF16)


def attention(groups, group, dim):
    q, last = np.ones((1, 1, groups * group, dim), "f4"), np.array([4095], "i4")
    size = 2 * groups * 4096 * dim
    for both in WEIGHTS[: len(WEIGHTS) // size * size].reshape(-1, 2, 1, groups, 4096, dim):
        options = {"group": group, "operands": Format.BF16, "offsets": last}
        yield kernels.attention.bind(q.copy(), q, *both.swapaxes(2, 3), 0.1, **options)


if __name__ == "__main__":
    builds = [loaded(path, int(sys.argv[1])) for path in sys.argv[2:]]
    shapes = (1536, 576, 1), (576, 1536, 3), (8192, 2048, 1), (2048, 8192, 16)
    cases = [(products, m, *shape) for m in (1, 8) for shape in shapes]
    for make, *shape in [*cases, (attention, 3, 3, 64), (attention, 8, 4, 128)]:
        calls, times = [], np.zeros((25, len(builds)))
        for kernels._native in builds:
            calls.append(list(make(*shape)))
        for repeat, build in np.ndindex(times.shape):
            began = time.perf_counter()
            for call in calls[build]:
                call()
            times[repeat, build] = time.perf_counter() - began
        print(make.__name__, shape, (WEIGHTS.nbytes / 1e9 / np.median(times, 0)).round(1))
