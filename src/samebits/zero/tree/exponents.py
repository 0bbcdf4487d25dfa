"""Gradients in fewer bytes, without loss, for frames that leave the machine.

In a gradient, an exponent's distance from the largest nearby holds about 2.6 bits of entropy, and
the sign and mantissa are noise. native/exponents.h splits the two. Zstandard's Huffman coder packs
the distances, two to a symbol, and the rest goes as it is. journal/cheap-bytes.md has the options.
"""

from collections.abc import Sequence

import numpy as np

from samebits.arithmetic._native import join_exponents, split_exponents
from samebits.arithmetic.kernels import Array
from samebits.zero.streams import Streams

SAVED_BYTES = 0.67  # of each value, of either width
LEAST_ELEMENTS = 1 << 14  # in a frame, or the calls cost more than the bytes that they save
_GROUP = 256  # values, as in exponents.h


class Packer:
    """For one thread."""

    def __init__(self) -> None:
        self._streams = Streams()
        self._codes = self._side = memoryview(b"")

    def pack(self, arrays: Sequence[Array]) -> list[memoryview | bytes]:
        """The parts of a frame for flat float32 or bfloat16 arrays, which it writes over."""
        sizes = [_code_bytes(array) for array in arrays]
        if sum(sizes) > len(self._codes):
            self._codes = np.empty(sum(sizes), np.uint8).data
            self._side = np.empty(3 * sum(sizes), np.uint8).data
        rests, coded, used = [], 0, 0
        for array, size in zip(arrays, sizes, strict=True):
            place = self._codes[coded : coded + size]
            used += split_exponents(array, array.itemsize, place, self._side[used:])
            coded += size
            rests.append(array.data.cast("B")[: array.nbytes - array.size])
        return [*rests, *self._streams.pack([self._codes[:coded], self._side[:used]])]


class Unpacker:
    """For one thread."""

    def __init__(self) -> None:
        self._streams = Streams()

    def unpack(self, data: memoryview, arrays: Sequence[Array]) -> None:
        """Fill arrays like those that were packed. Raises ValueError if `data` doesn't fit them."""
        packed = data[sum(array.nbytes - array.size for array in arrays) :]
        code_bytes = sum(map(_code_bytes, arrays))
        codes, side = self._streams.unpack(packed, [code_bytes, 3 * code_bytes])
        for array in arrays:
            rest, size = array.nbytes - array.size, _code_bytes(array)
            used = join_exponents(array, array.itemsize, data[:rest], codes[:size], side)
            data, codes, side = data[rest:], codes[size:], side[used:]
        if side:
            raise ValueError(f"it packed {len(side)} exponents too many")


def _code_bytes(array: Array) -> int:
    return -(-array.size // _GROUP) * (_GROUP // 2)
