"""The safetensors format: a length, a JSON table of tensors, and then their bytes.

The safetensors package would read bytes that we couldn't check against their hashes, has no
bfloat16 without PyTorch, and writes only what is in memory all at once.
"""

import math
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from samebits.data.chunks import Extent
from samebits.errors import Refused
from samebits.userfiles import opened, size_of

MAX_HEADER = 100_000_000  # the format's own limit
TYPES: Mapping[str, np.dtype[Any]] = {
    "F32": np.dtype("<f4"),
    "F16": np.dtype("<f2"),
    "BF16": np.dtype("<u2"),
}
_OTHER_TYPES = {"F64": "<f8", "I64": "<i8", "I32": "<i4", "I16": "<i2", "I8": "i1", "U8": "u1"}
ALL_TYPES = {**TYPES, "BOOL": np.dtype(bool)} | {k: np.dtype(v) for k, v in _OTHER_TYPES.items()}
_STRIP = 16
FloatName = Literal["float32", "bfloat16"]
_Size = Annotated[int, msgspec.Meta(ge=0)]


class HeaderEntry(msgspec.Struct, frozen=True):
    dtype: str
    shape: tuple[_Size, ...]
    data_offsets: tuple[_Size, _Size]


def read_header(path: Path) -> tuple[Extent, dict[str, HeaderEntry]]:
    """The whole file, and its tensors with their offsets counted from the file's start."""
    with opened(path) as file:
        size = size_of(file)
        head = file.read(8)
        length = int.from_bytes(head, "little")
        if head == b"version ":
            raise Refused(f"{path} is a Git LFS pointer. Fetch the file with git lfs pull.")
        if length > min(MAX_HEADER, size - 8):
            raise Refused(f"{path} is cut short, or is not a safetensors file.")
        try:
            table = msgspec.json.decode(file.read(length), type=dict[str, Any])
            table.pop("__metadata__", None)
            entries = msgspec.convert(table, dict[str, HeaderEntry])
        except (ValueError, msgspec.MsgspecError, RecursionError) as error:
            raise Refused(f"{path} has a damaged header: {error}.") from None
    for name, entry in entries.items():
        start, stop = (8 + length + offset for offset in entry.data_offsets)
        if stop > size:
            raise Refused(f"{path} is cut short: {name} ends at byte {stop} of {size}.")
        dtype = TYPES.get(entry.dtype)
        if dtype is not None and stop - start != math.prod(entry.shape) * dtype.itemsize:
            raise Refused(f"{path} has a damaged header: {name}'s size doesn't fit its shape.")
        entries[name] = HeaderEntry(entry.dtype, entry.shape, (start, stop))
    return Extent(path, 0, size), entries


def header(shapes: Mapping[str, tuple[int, ...]], types: Mapping[str, np.dtype[Any]]) -> bytes:
    """The start of a file in which tensors of these shapes and types follow in this order."""
    codes = {dtype: code for code, dtype in ALL_TYPES.items()}
    table: dict[str, Any] = {"__metadata__": {"format": "pt"}}
    end = 0
    for name, shape in shapes.items():
        start, end = end, end + math.prod(shape) * types[name].itemsize
        table[name] = HeaderEntry(codes[types[name]], shape, (start, end))
    text = msgspec.json.encode(table)
    text += b" " * (-len(text) % 8)
    return len(text).to_bytes(8, "little") + text


def upcast(values: NDArray[Any]) -> NDArray[np.float32]:
    """A float32 copy, in C order, of values of one of `TYPES`."""
    if values.dtype == TYPES["BF16"]:
        wide = values.astype(np.uint32, order="C")
        wide <<= 16
        return wide.view(np.float32)
    return values.astype(np.float32, order="C")


def transposed(values: NDArray[Any]) -> NDArray[Any]:
    """`values.T` in C order. Going by strips keeps both sides in cache."""
    out = np.empty(values.T.shape, values.dtype)
    for at in range(0, len(values), _STRIP):
        out[..., at : at + _STRIP] = values[at : at + _STRIP].T
    return out


def downcast(values: NDArray[np.float32], dtype: FloatName) -> NDArray[Any]:
    """`values` as a file holds them. Unlike training's rounding, this keeps tiny values."""
    values = np.ascontiguousarray(values)
    if dtype == "float32":
        return values
    bits = values.view(np.uint32)
    rounded = bits >> 16
    rounded &= 1  # a tie goes to the even neighbour
    rounded += 0x7FFF
    rounded += bits
    rounded >>= 16
    return rounded.astype(np.uint16)
