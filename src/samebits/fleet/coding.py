"""A frame's payload: the codes of its parts, end to end. Parts may come in any order."""

from collections.abc import Sequence

import numpy as np
from xxhash import xxh3_128_digest

from samebits.arithmetic.floats import Array
from samebits.fleet import hashes
from samebits.fleet.host.memory import Sums
from samebits.fleet.transfers import Part
from samebits.store.checkpoints.sums import CODE_SLACK
from samebits.zero.integer import coding
from samebits.zero.integer.coding import Encoder

Payload = bytes | bytearray | memoryview


def encode(sums: Array, start: int, encoder: Encoder | None = None) -> tuple[Part, bytes]:
    """`sums` are int32, for a parameter's rows from `start` on. An `encoder` saves making one."""
    code = _code(sums, encoder)  # first, since it hides the wait for memory
    return Part(start, start + len(sums), len(code), sum=hashes.of_sums(sums, start)), code


def encode_touched(sums: Array, rows: Array, encoder: Encoder | None = None) -> tuple[Part, bytes]:
    """The same for some sorted, distinct `rows`, of which there must be at least one."""
    start, stop = int(rows[0]), int(rows[-1]) + 1
    touched = np.zeros(stop - start, np.bool_)
    touched[rows - start] = True
    checked, code = hashes.of_sums(sums, rows), _code(sums, encoder)
    bits = np.packbits(touched, bitorder="little").tobytes()
    return Part(start, stop, len(code), bits, checked), code


def checksum(payload: Payload) -> bytes:
    return xxh3_128_digest(payload)


def add(total_rows: Sums, first_row: int, parts: Sequence[Part], payload: Payload) -> None:
    """Adds a frame to the contiguous int32 total of a parameter's rows from `first_row` on.

    Raises ValueError if it doesn't fit them. The total may then hold some of it.
    """
    codes = memoryview(payload)
    _require_fit(parts, range(first_row, first_row + len(total_rows)), len(codes))
    for part in parts:
        code, codes = codes[: part.size], codes[part.size :]
        place = slice(part.start - first_row, part.stop - first_row)
        rows, touched = total_rows[place], _touched(part)
        some = rows[touched]
        coding.add([some], code)
        rows[touched] = some  # NumPy copies nothing onto itself.
        total_rows[place] = rows


def _touched(part: Part) -> Array | slice:
    bits = np.unpackbits(np.frombuffer(part.touched, np.uint8), bitorder="little")
    return np.flatnonzero(bits[: part.stop - part.start]) if part.touched else slice(None)


def _code(sums: Array, encoder: Encoder | None) -> bytes:
    runs = (encoder or Encoder()).encode(np.ascontiguousarray(sums))
    return b"".join([*(bytes(run) for _, run in runs), CODE_SLACK])


def _require_fit(parts: Sequence[Part], rows: range, nbytes: int) -> None:
    free = rows.start
    for part in sorted(parts, key=lambda part: part.start):
        if not free <= part.start <= part.stop <= rows.stop:
            raise ValueError(
                f"a part has rows {part.start} to {part.stop}, "
                f"where only rows {free} to {rows.stop} are left"
            )
        if len(part.touched) not in (0, -(-(part.stop - part.start) // 8)) or part.size < 0:
            raise ValueError(f"the part from row {part.start} has a wrong size")
        free = part.stop
    if (size := sum(part.size for part in parts)) != nbytes:
        raise ValueError(f"a frame's parts have {size} bytes, but its payload has {nbytes}")
