"""A step's change to bfloat16 weights, coded without loss in about as many bits as its entropy.

Most weights move by a few units in the last place, or not at all. native/differences.h gives each
a 4-bit code, and the few that move further two more bytes. Zstandard's Huffman coder then packs
those three streams, two weights to a symbol. journal/weight-differences.md has the alternatives.
"""

import struct
from collections.abc import Iterator, Sequence

import numpy as np
import zstandard

from samebits.arithmetic._native import add_differences, pack_differences
from samebits.arithmetic.kernels import Array

_GROUP = 64  # weights, as in differences.h
_SIZES = struct.Struct("<3Q")
# Repeats are chance here, and cost more to code and to copy than they save. So hardly look for any.
HUFFMAN = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=6, window_log=17
)


class Encoder:
    """For one thread."""

    def __init__(self) -> None:
        self._compress = zstandard.ZstdCompressor(compression_params=HUFFMAN).compress

    def encode(self, olds: Sequence[Array], news: Sequence[Array]) -> bytes:
        """What turns each of `olds` into the same one of `news`. All hold 16-bit words."""
        places = list(_places(news))
        codes = np.empty(places[-1].stop, np.uint8).data
        low, high = (np.empty(2 * len(codes), np.uint8).data for _ in range(2))
        used = 0
        for old, new, place in zip(olds, news, places, strict=True):
            used += pack_differences(old, new, codes[place], low[used:], high[used:])
        streams = [self._compress(each) for each in (codes, low[:used], high[:used])]
        return b"".join([_SIZES.pack(*map(len, streams)), *streams])


class Decoder:
    """For one thread."""

    def __init__(self) -> None:
        self._decompress = zstandard.ZstdDecompressor().decompress

    def apply(self, encoded: memoryview, arrays: Sequence[Array]) -> None:
        """Turn the old `arrays` into the new ones, in place."""
        streams, rest = [], encoded[_SIZES.size :]
        for size in _SIZES.unpack_from(encoded):
            streams.append(memoryview(self._decompress(rest[:size])))
            rest = rest[size:]
        codes, low, high = streams
        used = 0
        for array, place in zip(arrays, _places(arrays), strict=True):
            used += add_differences(array, codes[place], low[used:], high[used:])


def _places(arrays: Sequence[Array]) -> Iterator[slice]:
    """Where each array's codes lie."""
    stop = 0
    for array in arrays:
        start, stop = stop, stop + -(-array.size // _GROUP) * (_GROUP // 2)
        yield slice(start, stop)
