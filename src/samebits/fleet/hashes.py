"""The hashes by which hosts check what they hold against the leader's table."""

import numpy as np
from blake3 import blake3
from msgspec import msgpack
from xxhash import xxh3_128

from samebits.arithmetic.floats import Array

BYTES = 16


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


def of_sums(sums: Array) -> int:
    """The sum of int32 values, modulo 2^32. Any one flipped bit changes it.

    A total's is the sum of its frames', so a total that waits long needs no hash at each add.
    """
    return int(sums.view(np.uint32).sum(dtype=np.uint32))
