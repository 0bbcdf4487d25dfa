"""A host's integer sums, coded without loss in about as many bits as their entropy.

native/integers.h makes a byte of each, and lists the few that don't fit one. Zstandard's Huffman
coder then packs both streams.
"""

import struct
from collections.abc import Sequence

import numpy as np
import zstandard

from samebits.arithmetic._native import add_integers, pack_integers
from samebits.arithmetic.kernels import Array
from samebits.zero.differences import HUFFMAN

_SIZE = struct.Struct("<Q")  # of the first stream


class Encoder:
    """For one thread."""

    def __init__(self) -> None:
        self._compress = zstandard.ZstdCompressor(compression_params=HUFFMAN).compress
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
        coded = self._compress(self._codes[:count].data)
        return [_SIZE.pack(len(coded)), coded, self._compress(self._escapes[:escaped].data)]


class Decoder:
    """For one thread."""

    def __init__(self) -> None:
        self._decompress = zstandard.ZstdDecompressor().decompress

    def add(self, sums: Array, data: memoryview) -> None:
        """Add what `encode` gave to the flat `sums`. Raises ValueError if it doesn't fit them."""
        try:
            (size,), rest = _SIZE.unpack_from(data), data[_SIZE.size :]
            codes = self._stream(rest[:size], sums.size)
            escapes = self._stream(rest[size:], sums.nbytes)
        except (struct.error, zstandard.ZstdError) as error:
            raise ValueError(str(error)) from None
        add_integers(sums, codes, escapes)

    def _stream(self, data: memoryview, most: int) -> bytes:
        if not 0 <= zstandard.frame_content_size(data) <= most:
            raise ValueError(f"a stream has more than {most} bytes")
        return self._decompress(data)
