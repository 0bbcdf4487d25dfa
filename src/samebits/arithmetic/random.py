"""Random numbers with no state: each is a function of seed, name, step and its own index."""

import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from samebits.arithmetic import elementary

_CHUNK = 1 << 14  # normal's temporaries stay in cache


def _key(seed: int, name: str, step: int, words: int) -> NDArray[np.uint64]:
    return np.frombuffer(blake3(f"{seed}:{step}:{name}".encode()).digest(8 * words), "<u8")


def words(seed: int, name: str, step: int, start: int, count: int) -> NDArray[np.uint32]:
    """Words `start` to `start + count` of a Philox-4x64-10 stream."""
    block, skip = divmod(int(start), 8)
    stream = np.random.Philox(key=_key(seed, name, step, 2), counter=block)
    return stream.random_raw((skip + count + 1) // 2).view(np.uint32)[skip : skip + count]


def uniform(seed: int, name: str, step: int, start: int, count: int) -> NDArray[np.float32]:
    """Multiples of 2^-24 in [0, 1)."""
    top = (words(seed, name, step, start, count) >> 8).view(np.int32)
    return top.astype(np.float32) * np.float32(1 / (1 << 24))


def normal(seed: int, name: str, step: int, start: int, count: int) -> NDArray[np.float32]:
    """Standard normal values, by Box-Muller: words 2i and 2i + 1 give values 2i and 2i + 1."""
    skip = start % 2
    out = np.empty((skip + count + 1) // 2 * 2, np.float32)
    for at in range(0, out.size, _CHUNK):
        part = out[at : at + _CHUNK]
        u = (words(seed, name, step, start - skip + at, part.size) + 0.5) * (1 / (1 << 32))
        radius = np.sqrt(elementary.log(u[0::2]) * -2.0)
        sin, cos = elementary.sin_cos(u[1::2] * (2 * elementary.PI))
        part[0::2], part[1::2] = radius * cos, radius * sin
    return out[skip : skip + count]


def permute(seed: int, name: str, epoch: int, n: int, indices: ArrayLike) -> NDArray[np.int64]:
    """Where a seeded permutation of range(n) sends `indices`, in constant memory.

    A Feistel network permutes the next power of two, and is applied until the result is under n.
    """
    out = np.array(indices, np.int64, order="C")
    if out.size and not 0 <= out.min() <= out.max() < n:
        raise ValueError(f"indices from {out.min()} to {out.max()} are not all in range({n})")
    bits = max(int(n - 1).bit_length(), 2)
    keys = _key(seed, name, epoch, 8)
    flat = out.reshape(-1).view(np.uint64)
    todo = np.arange(flat.size)
    while todo.size:
        low_bits, high_bits = bits // 2, bits - bits // 2
        high, low = flat[todo] >> low_bits, flat[todo] & (1 << low_bits) - 1
        for key in keys:
            z = (low + key) * 0xBF58476D1CE4E5B9
            z = (z ^ z >> 32) * 0x94D049BB133111EB
            high, low = low, (high + (z >> 32)) & (1 << high_bits) - 1
            high_bits, low_bits = low_bits, high_bits
        flat[todo] = high << low_bits | low
        todo = todo[flat[todo] >= n]
    return out
