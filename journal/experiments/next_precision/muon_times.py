"""Muon's tiles on a pool of threads, as a fleet's owner runs them: the best and worst seconds.

    python journal/experiments/next_precision/muon_times.py THREADS 640x2560... [HEIGHT:ASPECT...]

FORMATS=INT8 in the environment leaves out bfloat16.
With one thread it also shows CPU seconds by phase. `errors` compares the results with float64, for
singular values that fall as a power of their rank, as a momentum's do.
"""

import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np
from blake3 import blake3

from samebits.arithmetic import kernels
from samebits.arithmetic.precision import Format
from samebits.fleet.host.update import COARSER
from samebits.optim import muon, newton_schulz
from samebits.system import pages
from samebits.zero.whole_matrices import TILE_HEIGHT

USUAL = TILE_HEIGHT, newton_schulz._ASPECT
FORMATS = [Format[x] for x in os.environ.get("FORMATS", "BF16 INT8").split()]


def orthogonalized(matrix, operands, tile=USUAL, each=map):
    height, newton_schulz._ASPECT = tile
    x, spent = pages.zeros(matrix.nbytes).view(kernels.BF16).reshape(matrix.shape), Counter()
    x[...] = matrix
    began = time.perf_counter()
    room = pages.zeros(2 * newton_schulz.scratch_elements(x.shape)).view(kernels.BF16)
    for phase in newton_schulz.phases(x, room, height, operands, COARSER):
        before = time.thread_time()
        list(each(phase.compute, *zip(*phase.tiles, strict=True)))
        spent[getattr(phase.compute, "func", phase.compute).__name__] += time.thread_time() - before
    return time.perf_counter() - began, x, spent


def exact(x):
    x = x / np.linalg.norm(x)
    for _ in range(muon.ITERATIONS):
        gram = x @ x.T
        x = muon._A * x + (muon._B * gram + muon._C * gram @ gram) @ x
    return x


def show_errors():
    u, _, v = np.linalg.svd(random.standard_normal((768, 2048)), full_matrices=False)
    for power in 0, 0.5, 1, 1.5:
        x = (u * np.arange(1.0, 769) ** -power @ v).astype(np.float32)
        wanted = exact(x.astype(np.float64))
        for operands in FORMATS:
            found = kernels.widened(orthogonalized(kernels.to_bf16(x), operands)[1])
            found *= muon._power_of_a(muon.ITERATIONS)
            error = np.linalg.norm(found - wanted) / np.linalg.norm(wanted)
            top = np.linalg.norm(found, 2)
            print(f"power {power}, {operands.name}: {error:.1%}, top {top:.2f}")


def show_times(threads, *words):
    tiles = [tuple(map(int, x.split(":"))) for x in words if ":" in x] or [USUAL]
    each = map if threads == "1" else ThreadPoolExecutor(int(threads)).map
    sides = [(operands, tile) for operands in FORMATS for tile in tiles]
    for shape in (tuple(map(int, x.split("x"))) for x in words if "x" in x):
        matrix = kernels.to_bf16(random.standard_normal(shape, np.float32))
        runs = [[orthogonalized(matrix, *side, each) for side in sides] for _ in range(3)]
        for (operands, tile), *own in zip(sides, *runs, strict=True):
            (best, x, spent), *_, (worst, _, _) = sorted(own, key=lambda run: run[0])
            rate = newton_schulz.flops(shape) / best / int(threads) / 1e9
            parts = [f"{name[:4]} {seconds:.3f}" for name, seconds in spent.items()]
            figures = f"{best:.3f}-{worst:.3f} {rate:.0f} GOP/s {blake3(x.tobytes()).hexdigest(2)}"
            print(*shape, operands.name, *tile, figures, *parts * (threads == "1"), flush=True)


random = np.random.default_rng(0)
kernels.configure(os.environ.get("ISA"))
if "errors" in sys.argv:
    show_errors()
else:
    show_times(*sys.argv[1:])
