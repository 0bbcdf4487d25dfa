"""The hashes by which hosts check what they hold against the leader's table."""

from functools import cache

import numpy as np
from blake3 import blake3
from msgspec import msgpack
from xxhash import xxh3_128

from samebits.arithmetic import _native
from samebits.arithmetic.floats import Array
from samebits.zero.integer.operations import by_row

BYTES = 16
_GOLDEN = np.uint64(0x9E3779B97F4A7C15)


def of_value(value: object) -> bytes:
    return blake3(msgpack.encode(value, order="sorted")).digest(BYTES)


def of_state(partial_digest: bytes) -> bytes:
    """For `Commit.states`."""
    return blake3(partial_digest).digest(BYTES)


def of_weights(weights: Array, quanta: Array | None) -> bytes:
    """For `OpenStep.weights`: a shard's rows of a working copy, and any quanta of the state's.

    Hosts take it before and after each leaf, so it is one that runs at the speed of memory.
    """
    hasher = WeightsHasher()
    hasher.add(weights)
    return hasher.finish(quanta)


class WeightsHasher:
    """`of_weights`, a few rows at a time."""

    def __init__(self) -> None:
        self._hasher = xxh3_128()

    def add(self, rows: Array) -> None:
        self._hasher.update(np.ascontiguousarray(rows).data)

    def finish(self, quanta: Array | None) -> bytes:
        if quanta is not None:
            self.add(quanta)
        return self._hasher.digest()


def of_sums(sums: Array, rows: int | Array) -> int:
    """For int32 values of those `rows` of a parameter, or of all from that one on.

    It adds them up modulo 2^32, each times an odd weight of its row and one of its column. So any
    flipped bit changes it, and almost surely any piece that is lost, stale or in another's place.
    A total's is the sum of its frames', so a total that waits long needs no hash at each add.
    """
    values, row_sums = by_row(np.ascontiguousarray(sums)), np.empty(len(sums), np.uint32)
    _native.weigh_rows(values, _column_weights(values.shape[1]), row_sums)
    numbers = rows if np.ndim(rows) else rows + np.arange(len(sums))
    return int(row_sums @ _weights(np.asarray(numbers)))


@cache
def _column_weights(count: int) -> Array:
    return _weights(-1 - np.arange(count))


def _weights(numbers: Array) -> Array:
    mixed = numbers.astype(np.uint64) * _GOLDEN
    mixed = (mixed ^ mixed >> np.uint64(32)) * _GOLDEN
    weights: Array = (mixed >> np.uint64(32)).astype(np.uint32) | np.uint32(1)
    return weights
