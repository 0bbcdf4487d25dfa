"""A host's integer sums, coded without loss in about as many bits as their entropy.

native/integers.h makes a byte of each, and lists the few that don't fit one. Zstandard's Huffman
coder then packs both streams.
"""

from collections.abc import Sequence

import numpy as np

from samebits.arithmetic._native import add_integers, pack_integers
from samebits.arithmetic.kernels import Array
from samebits.zero.streams import Streams


class Encoder:
    """For one thread."""

    def __init__(self) -> None:
        self._streams = Streams()
        self._codes, self._escapes = np.empty(0, np.int8), np.empty(0, np.int32)

    def encode(self, arrays: Sequence[Array]) -> list[bytes]:
        """Contiguous arrays of int32, end to end."""
        if (count := sum(array.size for array in arrays)) > len(self._codes):
            self._codes, self._escapes = np.empty(count, np.int8), np.empty(count, np.int32)
        done = escaped = 0
        for array in arrays:
            codes = self._codes[done : done + array.size]
            escaped += pack_integers(array, codes, self._escapes[escaped:])
            done += array.size
        return self._streams.pack([self._codes[:count].data, self._escapes[:escaped].data])


class Decoder:
    """For one thread."""

    def __init__(self) -> None:
        self._streams = Streams()

    def add(self, sums: Array, data: memoryview) -> None:
        """Add what `encode` gave to the flat `sums`. Raises ValueError if it doesn't fit them."""
        codes, escapes = self._streams.unpack(data, [sums.size, sums.nbytes])
        add_integers(sums, codes, escapes)
