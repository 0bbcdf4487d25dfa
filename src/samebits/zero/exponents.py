"""Gradients in fewer bytes, without loss, for when the link is the limit.

A float's top byte, its sign and most of its exponent, holds under 3 bits of entropy in a gradient.
The other bytes are noise. So only the top bytes are Huffman coded, and the rest go as they are.
journal/sharded-gradients.md has the measurements.
"""

import time
from collections import deque
from collections.abc import Sequence

import numpy as np
import zstandard

from samebits.arithmetic.kernels import Array
from samebits.transport.mesh import Transfer
from samebits.zero.differences import HUFFMAN

# Packing and unpacking cost a core about 4 ns for each byte that they save. So they begin only when
# this many buckets are still unsent, and the oldest has waited this long for each of its bytes.
UNSENT_BUCKETS = 2
SLOW_SECONDS_A_BYTE = 8e-9
LEAST_ELEMENTS = 1 << 15  # in a frame, or the calls cost more than the coding


class SendBacklog:
    """The buckets that a rank has given to the mesh, and that haven't left yet."""

    def __init__(self) -> None:
        self._unsent: deque[tuple[float, list[Transfer]]] = deque()

    def add(self, nbytes: int, transfers: list[Transfer]) -> None:
        self._unsent.append((time.monotonic() + nbytes * SLOW_SECONDS_A_BYTE, transfers))

    def link_is_the_limit(self) -> bool:
        unsent = self._unsent
        while unsent and all(each.done for each in unsent[0][1]):
            unsent.popleft()
        return len(unsent) >= UNSENT_BUCKETS and time.monotonic() > unsent[0][0]

    def shorten(self) -> None:
        """Wait until few are left, so that packed copies don't pile up."""
        while len(self._unsent) > UNSENT_BUCKETS:
            for transfer in self._unsent.popleft()[1]:
                transfer.wait()


def pack(arrays: Sequence[Array]) -> list[Array | bytes]:
    """Flat float32 or bfloat16 arrays, end to end: their low bits, and their coded top bytes."""
    words = np.concatenate(arrays) if len(arrays) > 1 else arrays[0]
    words, lows = words.view(f"<u{words.itemsize}"), []
    while size := words.itemsize // 2:
        lows.append(words.astype(f"<u{size}"))
        words = (words >> 8 * size).astype(f"<u{size}")
    return [*lows, zstandard.ZstdCompressor(compression_params=HUFFMAN).compress(words.data)]


def unpack(data: Array, out: Array) -> None:
    """Fill `out` from the bytes that `pack` gave. Raises ValueError if they don't fit it."""
    count, words = len(out), out.view(f"<u{out.itemsize}")
    end = count * (out.itemsize - 1)
    try:
        if zstandard.frame_content_size(data[end:].data) != count:
            raise ValueError(f"it packed other than {count} values")
        words[:] = np.frombuffer(zstandard.ZstdDecompressor().decompress(data[end:].data), np.uint8)
    except zstandard.ZstdError as error:
        raise ValueError(str(error)) from None
    for size in (1, 2)[: out.itemsize // 2]:
        words <<= 8 * size
        words |= data[end - count * size : end].view(f"<u{size}")
        end -= count * size
