"""What a step reads of a shard, as the payload of `transfers.Weights`: whole, or as differences.

Nothing here vouches for the result. Compare `hashes.of_weights` of it with the table's.
"""

from typing import NamedTuple

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.fleet import hashes
from samebits.store.backends.files import Buffer, as_bytes
from samebits.zero import differences


class Rows(NamedTuple):
    """A shard's contiguous rows of a working copy. A frozen parameter has no `quanta`."""

    weights: Array
    quanta: Array | None

    def hash(self) -> bytes:
        return hashes.of_weights(self.weights, self.quanta)


def whole(rows: Rows) -> list[Buffer]:
    return [*_quanta(rows), rows.weights]


def read_whole(rows: Rows, payload: Buffer) -> None:
    """Raises ValueError if the payload has another size."""
    if left := _fill(whole(rows), as_bytes(payload)):
        raise ValueError(f"{len(left)} bytes are left over")


def difference(old: Rows, new: Rows) -> list[Buffer]:
    """It has the quanta of both, so that it can be undone."""
    code = differences.Encoder().encode([_words(old)], [_words(new)])
    return [*_quanta(old), *_quanta(new), code]


def apply(rows: Rows, payload: Buffer) -> None:
    """Turns a difference's old rows into the new ones. Raises ValueError if it doesn't fit."""
    code = _fill(2 * _quanta(rows), as_bytes(payload))
    differences.Decoder().apply(code, [_words(rows)])


def undo(rows: Rows, payload: Buffer) -> None:
    """Turns a difference's new rows into the old ones. Words wrap around, so that is exact."""
    quanta, words = _quanta(rows), _words(rows)
    code = _fill([*quanta, *map(np.empty_like, quanta)], as_bytes(payload))
    np.negative(words, out=words)
    differences.Decoder().apply(code, [words])
    np.negative(words, out=words)


def _quanta(rows: Rows) -> list[Array]:
    return [] if rows.quanta is None else [rows.quanta]


def _words(rows: Rows) -> Array:
    """A float32 weight counts as two words."""
    return rows.weights.view(np.uint16)


def _fill(buffers: list[Buffer] | list[Array], data: memoryview) -> memoryview:
    """Returns the rest of `data`."""
    for view in map(as_bytes, buffers):
        np.asarray(view)[:] = np.asarray(data[: len(view)]).reshape(len(view))
        data = data[len(view) :]
    return data
