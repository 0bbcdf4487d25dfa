"""Checks that a file which is read as bare tokens holds nothing else.

No header vouches for such a file. But a container must say where its content lies, so it begins
with a name, states its own size, or chains its records by their lengths. Tokens do none of that.
"""

import re
from collections.abc import Iterator, Sequence
from typing import Any, BinaryIO

import numpy as np

from samebits.data.bucket import File, opened, size_of
from samebits.errors import Refused

_HEAD = 1 << 16  # bytes that are examined
_FIELDS = 32  # bytes at each end of a file, in which a header or a footer may state its size
_LEAST_COUNT = 256  # A smaller number is too likely a token.
_RECORDS = 6  # whose lengths show a chain
_COUNTED = "a format with a header or a footer that states its length"
_CONTROLS = re.compile(r"[\x00-\x08\x0e-\x1f\ufffd]")
_CONTAINERS = {
    rb"LITPKDS": "a packed chunk of lit-gpt or TinyLlama, with a header of 24 bytes",
    rb".{4}\x00{4}\{\s*\"": "a safetensors file",
    rb"(.{4})?\{\s*\"\w+\"\s*:.*[\x00-\x08]": "a format with a header in JSON",
    rb"\x04\x22\x4d\x18|7z\xbc\xaf\x27\x1c": "compressed with LZ4 or 7-Zip",
    rb".{257}ustar": "a tar archive",
    rb"\x80[\x04\x05]\x95.{4}\x00{4}|\x80[\x02\x03](c[a-z_]{5}|[\]}]q\x00|\x8a\nl)": "a pickle",
    rb"..\x34\x01.{124}\x00{896}(?!\x00{1024})": "an llm.c file of another kind than token shards",
}
# Capitals, or a word and a small version number.
_NAME = re.compile(rb"[A-Z][A-Z0-9_]{5,}|[A-Za-z]\w{3,15}(?=.{0,4}\x00{3})", re.DOTALL)


def is_printable(text: str) -> bool:
    return not _CONTROLS.search(text)


def require_only_tokens(
    path: File, dtype: np.dtype[Any] | None, peers: Sequence[File] = ()
) -> None:
    """Refuses a file that is more than an array of `dtype`, or if that is None, of any type.

    `peers` are the bare files of the same data.
    """
    with opened(path) as file:
        head, size = file.read(_HEAD), size_of(file)
        what = _container(file, head, size, None if dtype is None else dtype.itemsize)
    if what == _COUNTED and dtype is not None and not _is_no_chance(path, dtype.itemsize, peers):
        what = None
    # Wider numbers are also a chain of lengths, so they come first.
    if dtype is not None and (width := _wider_type(head, dtype)):
        raise Refused(
            f"{path} seems to hold numbers of {8 * width} bits, so as {dtype.name} it would have "
            "zeros between its tokens. Set data.dtype to its type, or leave the file out if it is "
            "an index. If those zeros are tokens, save the array with numpy.save."
        )
    if what:
        raise Refused(
            f"{path} is not just tokens: it seems to be {what}. Read its tokens with the tool that "
            "wrote it, and save them with numpy.save. If all its bytes are tokens, save those."
        )
    if dtype is None:
        return
    if not head:
        raise Refused(f"{path} has no bytes. Write or copy it again, or leave it out.")
    text = head[:1024].decode(errors="replace")[: -1 if len(head) >= 1024 else None]
    if dtype.itemsize > 1 and is_printable(text):
        raise Refused(
            f"{path} holds the text {text[:40]!r}, as a failed download may. Copy it again, or "
            "leave it out. If those bytes are tokens, save them with numpy.save."
        )


def _container(file: BinaryIO, head: bytes, size: int, width: int | None) -> str | None:
    """What a file is, unless it may be tokens of `width` bytes."""
    if _has_offsets(file, head, size):
        return "a chunk of LitData or MosaicML Streaming, which begins with a table of offsets"
    for pattern, what in _CONTAINERS.items():
        # The bytes of any file are tokens of one byte, so only a file of tokens is a mistake.
        if re.match(pattern, head, re.DOTALL) and (width != 1 or head.startswith(b"LITPKDS")):
            return what
    if width is None or width == 1:
        return None
    if (name := _NAME.match(head)) and not is_printable(head[:1024].decode(errors="replace")):
        return f"a format whose header begins with {name[0][:16].decode()}"
    if _has_a_pickled_index(file, head, size):
        return "a packed file of Modalities, with a header and an index"
    if _is_tfrecord(head) or _has_records(file, size, width):
        return "a series of records that each begin with their length, as in TFRecord"
    return _COUNTED if _states_its_size(file, width) else None


def _is_no_chance(path: File, width: int, peers: Sequence[File]) -> bool:
    """A token as wide as a count may equal a short file's length. A header is in each file."""

    def states_its_size(peer: File) -> bool:
        with opened(peer) as file:
            return _states_its_size(file, width)

    others = [peer for peer in peers[:3] if peer != path]
    return width < 4 or not others or any(map(states_its_size, others))


def _read(file: BinaryIO, at: int, count: int) -> bytes:
    file.seek(max(at, 0))
    return file.read(count)


def _number(data: bytes, at: int, width: int) -> int:
    return int.from_bytes(data[at : at + width], "little")


def _has_offsets(file: BinaryIO, head: bytes, size: int) -> bool:
    """A count of items, the offset of each, and then the file's size."""
    count, first = _number(head, 0, 4), _number(head, 4, 4)
    if not count or not 4 * (count + 2) <= first < size:
        return False
    return _number(_read(file, 4 * (count + 1), 4), 0, 4) == size


def _has_a_pickled_index(file: BinaryIO, head: bytes, size: int) -> bool:
    """The tokens' size in bytes, their width, the tokens, and a pickle."""
    end, width = 12 + _number(head, 0, 8), _number(head, 8, 4)
    return width in (1, 2, 4) and end < size and _read(file, end, 1) == b"\x80"


def _states_its_size(file: BinaryIO, width: int) -> bool:
    """Whether a number at either end counts the bytes or tokens that a header would leave."""
    size = size_of(file)
    head, tail = _read(file, 0, _HEAD), _read(file, size - _FIELDS, _FIELDS)
    # A long header is padded with zeros to a power of two.
    padded = [1 << n for n in range(6, 13) if not any(head[(1 << n) - 16 : 1 << n])]
    sizes = [
        (count, [0, *range(end, end + 17, 4), *padded]) for count, end in _counts(head, "little")
    ]
    sizes += [(count, [end]) for count, end in _counts(head, "big") if width == 2]
    sizes += [(count, [end]) for count, end in _counts(tail[::-1][:16], "big")]
    return any(
        count >= _LEAST_COUNT and size - header in (count, count * width)
        for count, headers in sizes
        for header in headers
    )


def _counts(data: bytes, order: Any) -> Iterator[tuple[int, int]]:
    """Each number in the first bytes, and each product of two, as of a shape, with its end."""
    for width in 4, 8:
        before = 0
        for end in range(width, min(len(data), _FIELDS) + 1, width):
            number = int.from_bytes(data[end - width : end], order)
            yield number, end
            yield number * before, end
            before = number


def _is_tfrecord(head: bytes) -> bool:
    """A length of 8 bytes, and then its CRC-32C, which is turned and shifted."""
    crc = _number(head, 0, 8) ^ 0xFFFFFFFF
    for _ in range(64):
        crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    crc ^= 0xFFFFFFFF
    return ((crc >> 15 | crc << 17) + 0xA282EAD8) % 2**32 == _number(head, 8, 4)


def _has_records(file: BinaryIO, size: int, width: int) -> bool:
    """Whether lengths lead from one to the next. A length is wider than a token."""
    # The length's width, and the bytes that it counts in.
    for field, unit in ((field, unit) for field in (4, 8) for unit in (1, width) if field > width):
        at = count = 0
        while at < size and count < _RECORDS:
            length = _number(_read(file, at, field), 0, field)
            if not 0 < length < 1 << 8 * width:
                break
            count += 1
            at += field + length * unit
        if count and (at == size or (at < size and count == _RECORDS)):
            return True
    return False


def _wider_type(head: bytes, dtype: np.dtype[Any]) -> int | None:
    """The width in bytes of the numbers in `head`, if a part of each is all but constant."""
    for width in (width for width in (8, 4, 2) if width > dtype.itemsize):
        values = np.frombuffer(head[: len(head) // width * width], f"<u{dtype.itemsize}")
        parts = values.reshape(-1, width // dtype.itemsize)
        kinds, top = len(np.unique(parts[:, 0])), parts[:, parts.shape[1] // 2 :].max(initial=0)
        if (kinds > 16 and top < 4) or (kinds > 3 and top == 0 and len(parts) > 64):
            return width
    return None
