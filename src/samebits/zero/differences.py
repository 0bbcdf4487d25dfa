"""A step's change to bfloat16 weights, coded without loss in about as many bits as its entropy.

Most weights move by a few units in the last place, or not at all. native/differences.h gives each
a 4-bit code, and the few that move further two more bytes. Zstandard's Huffman coder then packs
those three streams, two weights to a symbol. journal/weight-differences.md has the alternatives.
"""

from collections.abc import Iterator, Sequence

import numpy as np

from samebits.arithmetic._native import add_differences, pack_differences
from samebits.arithmetic.kernels import Array
from samebits.zero.streams import Streams

_GROUP = 64  # weights, as in differences.h


class Encoder:
    """For one thread."""

    def __init__(self) -> None:
        self._streams = Streams()

    def encode(self, olds: Sequence[Array], news: Sequence[Array]) -> bytes:
        """What turns each of `olds` into the same one of `news`. All hold 16-bit words."""
        places = list(_places(news))
        codes = np.empty(places[-1].stop, np.uint8).data
        low, high = (np.empty(2 * len(codes), np.uint8).data for _ in range(2))
        used = 0
        for old, new, place in zip(olds, news, places, strict=True):
            used += pack_differences(old, new, codes[place], low[used:], high[used:])
        return b"".join(self._streams.pack([codes, low[:used], high[:used]]))


class Decoder:
    """For one thread."""

    def __init__(self) -> None:
        self._streams = Streams()

    def apply(
        self, encoded: memoryview, arrays: Sequence[Array], olds: Sequence[Array] = ()
    ) -> None:
        """Writes the new `arrays` from any `olds`, or else over the old ones.

        Raises ValueError if `encoded` doesn't fit.
        """
        places = list(_places(arrays))
        size, used = places[-1].stop, 0
        codes, low, high = self._streams.unpack(encoded, [size, 2 * size, 2 * size])
        for old, new, place in zip(olds or arrays, arrays, places, strict=True):
            used += add_differences(old, new, codes[place], low[used:], high[used:])
        if used < len(low):
            raise ValueError(f"it packed {len(low) - used} escapes too many")


def _places(arrays: Sequence[Array]) -> Iterator[slice]:
    """Where each array's codes lie."""
    stop = 0
    for array in arrays:
        start, stop = stop, stop + -(-array.size // _GROUP) * (_GROUP // 2)
        yield slice(start, stop)
