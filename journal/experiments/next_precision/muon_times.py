"""Muon's tiles with products in bfloat16 and in int8: CPU seconds, and errors against float64.

    python journal/experiments/next_precision/muon_times.py [errors]

Singular values fall as a power of their rank, over two or three decades, as a momentum's do.
"""

import sys
import time
from types import SimpleNamespace

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.precision import Format
from samebits.optim import muon, newton_schulz
from samebits.zero.whole_matrices import TILE_HEIGHT


def orthogonalized(matrix, isa, operands, height=TILE_HEIGHT):
    kernels.configure(isa)
    newton_schulz.Format = SimpleNamespace(BF16=operands)
    room = np.ones(newton_schulz.scratch_elements(matrix.shape) + 32, kernels.BF16)
    x, began = matrix.copy(), time.thread_time()
    for phase in newton_schulz.phases(x, room[-room.ctypes.data % 64 // 2 :], height):
        for tile in phase.tiles:
            phase.compute(*tile)
    return time.thread_time() - began, kernels.widened(x) * muon._power_of_a(muon.ITERATIONS)


def exact(x):
    x = x / np.linalg.norm(x)
    for _ in range(muon.ITERATIONS):
        gram = x @ x.T
        x = muon._A * x + (muon._B * gram + muon._C * gram @ gram) @ x
    return x


random = np.random.default_rng(0)
if "errors" in sys.argv:
    u, _, v = np.linalg.svd(random.standard_normal((768, 2048)), full_matrices=False)
    for power in 0, 0.5, 1, 1.5:
        x = (u * np.arange(1.0, 769) ** -power @ v).astype(np.float32)
        wanted = exact(x.astype(np.float64))
        for operands in Format.BF16, Format.INT8:
            _, found = orthogonalized(kernels.to_bf16(x), None, operands)
            error = np.linalg.norm(found - wanted) / np.linalg.norm(wanted)
            print(
                f"power {power}, {operands.name}: {error:.1%}, top {np.linalg.norm(found, 2):.2f}"
            )
    sys.exit()
SIDES = [("amx", Format.BF16, 128), ("amx", Format.INT8, 128), ("amx", Format.INT8, 320)]
SIDES += [("avx512vnni", Format.INT8, 128), ("avx2", Format.BF16, 128), ("avx2", Format.INT8, 128)]
for shape in (640, 2560), (2560, 2560), (7168, 2560):
    matrix = kernels.to_bf16(random.standard_normal(shape, np.float32))
    sides = SIDES[:4] if shape[0] > 640 else SIDES
    runs = [[orthogonalized(matrix, *side)[0] for side in sides] for _ in range(3)]
    for (isa, operands, height), times in zip(sides, np.transpose(runs), strict=True):
        print(shape, isa, operands.name, f"tiles of {height}:", *np.round(times, 3), flush=True)
