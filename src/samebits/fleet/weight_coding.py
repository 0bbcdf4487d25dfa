"""What a step reads of a shard, as the payload of `transfers.Weights`: whole, or as differences.

Nothing here vouches for the result. Compare `hashes.of_weights` of it with the table's.
"""

import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.fleet import hashes
from samebits.store.backends.files import Buffer, as_bytes
from samebits.zero import differences

RUN_VALUES = 1 << 20
_SIZE_BYTES = 8  # before each run's code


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


def runs(shape: tuple[int, ...]) -> list[slice]:
    """The rows that are coded together, so that no side needs much scratch."""
    rows = max(1, RUN_VALUES // math.prod(shape[1:]))
    return [slice(start, start + rows) for start in range(0, shape[0], rows)]


def difference(old: Rows, new: Rows) -> list[Buffer]:
    return of_runs((old.quanta, new.quanta), _by_run(old), _by_run(new))


def of_runs(
    quanta: Iterable[Array | None], olds: Iterable[Array], news: Iterable[Array]
) -> list[Buffer]:
    """A difference. It has the `quanta` of both versions, so that it can be undone."""
    buffers: list[Buffer] = [each for each in quanta if each is not None]
    encoder = differences.Encoder()
    for old, new in zip(olds, news, strict=True):
        code = encoder.encode([_words(old)], [_words(new)])
        buffers += [len(code).to_bytes(_SIZE_BYTES, "little"), code]
    return buffers


def apply(rows: Rows, payload: Buffer, old: Rows | None = None) -> bytes:
    """Writes a difference's new rows from any `old` ones, or else over the old ones.

    Returns their hash, which it takes while they are in cache. Raises ValueError if it doesn't fit.
    """
    codes = _fill(2 * _quanta(rows), as_bytes(payload))
    decoder, hasher = differences.Decoder(), hashes.WeightsHasher()
    for (words, code), before in zip(_with_codes(rows, codes), _by_run(old or rows), strict=True):
        decoder.apply(code, [words], [_words(before)])
        hasher.add(words)
    return hasher.finish(rows.quanta)


def undo(rows: Rows, payload: Buffer) -> None:
    """Turns a difference's new rows into the old ones. Words wrap around, so that is exact."""
    quanta, decoder = _quanta(rows), differences.Decoder()
    codes = _fill([*quanta, *map(np.empty_like, quanta)], as_bytes(payload))
    for words, code in _with_codes(rows, codes):
        np.negative(words, out=words)
        decoder.apply(code, [words])
        np.negative(words, out=words)


def _by_run(rows: Rows) -> list[Array]:
    return [rows.weights[run] for run in runs(rows.weights.shape)]


def _with_codes(rows: Rows, codes: memoryview) -> Iterator[tuple[Array, memoryview]]:
    for weights in _by_run(rows):
        end = _SIZE_BYTES + int.from_bytes(codes[:_SIZE_BYTES], "little")
        yield _words(weights), codes[_SIZE_BYTES:end]
        codes = codes[end:]
    if codes:
        raise ValueError(f"{len(codes)} bytes are left over")


def _quanta(rows: Rows) -> list[Array]:
    return [] if rows.quanta is None else [rows.quanta]


def _words(weights: Array) -> Array:
    """A float32 weight counts as two words."""
    return weights.view(np.uint16)


def _fill(buffers: list[Buffer] | list[Array], data: memoryview) -> memoryview:
    """Returns the rest of `data`."""
    for view in map(as_bytes, buffers):
        np.asarray(view)[:] = np.asarray(data[: len(view)]).reshape(len(view))
        data = data[len(view) :]
    return data
