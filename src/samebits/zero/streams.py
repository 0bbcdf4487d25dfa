"""Streams of bytes, each packed by Zstandard's Huffman coder, end to end in one frame.

The frame begins with the packed size of each stream but the last.
"""

import struct
from collections.abc import Sequence

import zstandard

# Repeats are chance here, and cost more to code and to copy than they save. So hardly look for any.
_HUFFMAN = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=6, window_log=17
)


class Streams:
    """For one thread."""

    def __init__(self) -> None:
        self._compress = zstandard.ZstdCompressor(compression_params=_HUFFMAN).compress
        self._decompress = zstandard.ZstdDecompressor().decompress

    def pack(self, streams: Sequence[memoryview]) -> list[bytes]:
        packed = [self._compress(stream) for stream in streams]
        return [_sizes(len(packed)).pack(*map(len, packed[:-1])), *packed]

    def unpack(self, data: memoryview, limits: Sequence[int]) -> list[memoryview]:
        """Raises ValueError if `data` is damaged, or a stream has more bytes than its limit."""
        head, streams = _sizes(len(limits)), []
        rest = data[head.size :]
        try:
            for size, limit in zip((*head.unpack_from(data), len(rest)), limits, strict=True):
                if not 0 <= zstandard.frame_content_size(rest[:size]) <= limit:
                    raise ValueError(f"a stream has more than {limit} bytes")
                streams.append(memoryview(self._decompress(rest[:size])))
                rest = rest[size:]
        except (struct.error, zstandard.ZstdError) as error:
            raise ValueError(str(error)) from None
        return streams


def _sizes(streams: int) -> struct.Struct:
    return struct.Struct(f"<{streams - 1}Q")
