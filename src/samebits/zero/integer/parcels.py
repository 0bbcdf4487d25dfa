"""Parcels: coded integer sums that say where they belong, so that any layout can use them."""

import struct
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64

from samebits.arithmetic import _native
from samebits.arithmetic.kernels import Array
from samebits.store.checkpoints.sums import CODE_SLACK
from samebits.zero.integer.coding import AT_ONCE

_CHECKSUM = 8  # bytes, of all that follows them
_LABEL = struct.Struct("<4Q")


class Label(NamedTuple):
    """A parcel has `size` values of the flattened parameter, from `start` on."""

    step: int
    parameter: int  # its place in `Graph.parameters`
    start: int
    size: int


def pack(label: Label, code: memoryview) -> list[bytes | memoryview]:
    """The parts of a parcel."""
    parts: list[bytes | memoryview] = [_LABEL.pack(*label), code, CODE_SLACK]
    return [_checksum(*parts), *parts]


def label_of(parcel: memoryview) -> Label:
    return Label(*_LABEL.unpack_from(parcel, _CHECKSUM))


def code_of(parcel: memoryview) -> memoryview:
    return parcel[_CHECKSUM + _LABEL.size : -len(CODE_SLACK)]


def is_intact(parcel: memoryview) -> bool:
    has_label = len(parcel) >= _CHECKSUM + _LABEL.size
    return has_label and _checksum(parcel[_CHECKSUM:]) == parcel[:_CHECKSUM]


def unpack(parcel: memoryview) -> tuple[Label, Array]:
    """Raises ValueError if it is damaged."""
    if not is_intact(parcel):
        raise ValueError("a parcel has the wrong checksum")
    if (label := label_of(parcel)).size > AT_ONCE:
        raise ValueError(f"a parcel can't have {label.size} values")
    values = np.zeros(label.size, np.int32)
    if _native.add_integers(values, parcel[_CHECKSUM + _LABEL.size :]) != len(code_of(parcel)):
        raise ValueError(f"a parcel's code is not of {label.size} values")
    return label, values


def _checksum(*parts: bytes | memoryview) -> bytes:
    hasher = xxh3_64()
    for part in parts:
        hasher.update(part)
    return hasher.digest()
