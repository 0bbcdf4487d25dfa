"""The int8 product in plain NumPy: blocks are rotated, quantized and multiplied exactly."""

import math
from collections.abc import Iterable

import numpy as np

from samebits.arithmetic.floats import F32, Array, fma

BLOCK = 128  # values that share a scale
# These signs spread a constant over all of a rotated group. Without them it would be one spike.
_SIGNS = np.array([-1 if 0x7888 >> i % 16 & 1 else 1 for i in range(32)], F32)
# 1 / (127 * sqrt(the group's size))
_UNIT = {1: F32(0.007874016), 16: F32(0.0019685039), 32: F32(0.0013919425)}


def too_short(depths: Iterable[int], leaves: int) -> bool:
    """Whether a product stays in bfloat16, because int8 would gain nothing on any of its slices."""
    return all(depth < 32 * leaves for depth in depths)


def rotated(x: Array, size: int) -> Array:
    """Each `size` values of the last axis, with some signs changed, times a Hadamard matrix."""
    y = x.reshape(-1, size) * _SIGNS[:size]
    for distance in (1 << stage for stage in range(size.bit_length() - 1)):
        first, second = y.reshape(-1, 2, distance).swapaxes(0, 1)
        y = np.stack([first + second, first - second], 1)
    return y.reshape(x.shape)


def quantized(x: Array, rotates: bool = True) -> tuple[Array, Array]:
    """The integers and the scale of each block, which is the last axis of `x`."""
    x = np.pad(x, [(0, 0)] * (x.ndim - 1) + [(0, -x.shape[-1] % 16)])
    size = math.gcd(x.shape[-1], 32) if rotates else 1
    x = rotated(x, size)
    top = np.abs(x).max(-1, keepdims=True)
    inverse = F32(127) / np.maximum(top, F32(2.0**-64))
    finite = np.isfinite(top)
    integers = np.where(finite, np.rint(x.astype(np.float64) * inverse), 0)
    return integers, np.where(finite, top * _UNIT[size], F32(np.nan))


def chain(a: Array, b: Array, total: Array, rotates: bool = True) -> Array:
    """[..., M, K] times [..., K, N]: for each output, one FMA for each block in ascending K."""
    for k in range(0, a.shape[-1], BLOCK):
        p, a_scale = quantized(a[..., k : k + BLOCK], rotates)
        q, b_scale = quantized(b.swapaxes(-1, -2)[..., k : k + BLOCK], rotates)
        dots = p.astype(np.int32) @ q.astype(np.int32).swapaxes(-1, -2)
        total = fma(dots, a_scale * b_scale.swapaxes(-1, -2), total)
    return total
