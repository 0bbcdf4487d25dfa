"""A run's own copy of starting weights that came from memory, in files named by their hashes."""

from collections.abc import Iterator, Sequence
from functools import partial
from itertools import islice
from typing import Any

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from samebits import nn
from samebits.config import Table
from samebits.data import Memo
from samebits.errors import Damaged
from samebits.graph.nodes import ParameterInfo
from samebits.models import Weights
from samebits.models.arrays import FromArrays, StoredArray, WeightsIndex, kept_in_the_run
from samebits.sources import Sources
from samebits.store.backends.files import THREADS, Buffer, Store, as_bytes, in_threads, read_twice
from samebits.store.once import finish_in_turns

_MOST_BYTES = 1 << 32
_FEW_PIECES = 256  # Copying so many takes less time than waiting for a host that has died.


class StoredWeights:
    """A `Weights` that checks each piece against its hash as it reads it."""

    def __init__(self, store: Store, fingerprint: str) -> None:
        self.origin: Table = {"kind": "stored"}
        self.store, self.fingerprint = store, fingerprint
        self.unused: list[str] = []
        self._last = "", b""
        try:
            self.index = msgspec.json.decode(self._file(fingerprint), type=WeightsIndex)
        except msgspec.DecodeError as error:
            raise Damaged(
                f"{store.path(f'weights/{fingerprint}')} is malformed: {error}."
            ) from None

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_last": ("", b"")}

    def __contains__(self, name: str) -> bool:
        return name in self.index.parameters

    def lacks(self, name: str) -> bool:
        return name not in self

    def seal(self, memo: Memo | None = None) -> str:
        return self.fingerprint

    def meant_for(self, model: nn.Module) -> "StoredWeights":
        return self

    def fitted(self, parameters: Sequence[ParameterInfo]) -> "StoredWeights":
        return self

    def read(self, name: str, start: int, stop: int) -> NDArray[np.float32]:
        return self._rows(self.index.parameters[name], start, stop)

    def rest(self, name: str) -> NDArray[Any]:
        """One of the source's tensors that no parameter takes."""
        entry = self.index.rest[name]
        if not entry.pieces or 0 in entry.shape:
            return np.zeros(entry.shape, entry.dtype)
        return self._rows(entry, 0, (entry.shape or (1,))[0]).reshape(entry.shape)

    def check(self) -> None:
        for _ in self.pieces():
            pass

    def pieces(self) -> Iterator[tuple[str, bytes]]:
        """Every piece with its hash. Raises `Damaged` at a bad one."""
        entries = (*self.index.parameters.values(), *self.index.rest.values())
        return ((hash, self._file(hash)) for entry in entries for hash in entry.pieces)

    def _rows(self, entry: StoredArray, start: int, stop: int) -> NDArray[Any]:
        parts = []
        for number in range(start // entry.rows, -(-stop // entry.rows)):
            piece = np.frombuffer(self._file(entry.pieces[number]), entry.dtype)
            first = number * entry.rows
            parts.append(piece.reshape(-1, *entry.shape[1:])[max(start - first, 0) : stop - first])
        return np.concatenate(parts)

    @read_twice
    def _file(self, hash: str) -> bytes:
        if (last := self._last)[0] == hash:
            return last[1]
        data = self.store.read(f"weights/{hash}", _MOST_BYTES)
        if data is None or blake3(data).hexdigest() != hash:
            raise Damaged(
                f"{self.store.path(f'weights/{hash}')}, a file of the run's starting weights, is "
                f"{'missing' if data is None else 'damaged'}. Copy it from a backup."
            )
        self._last = hash, data
        return data


def stored_weights(
    store: Store, fingerprint: str | None, sources: Sources | None = None
) -> StoredWeights | None:
    """The run's copy of the starting weights with this fingerprint, if it has one.

    Raises `Damaged` if it has none, though its `sources` say that it had.
    """
    if fingerprint is None:
        return None
    if not kept_in_the_run(sources or Sources()) and store.size(f"weights/{fingerprint}") is None:
        return None
    return StoredWeights(store, fingerprint)


def keep_weights(store: Store, weights: Weights | None) -> Weights | None:
    """Copies arrays, or another run's copy of them, to the run. One host copies large ones."""
    if not isinstance(weights, FromArrays | StoredWeights):
        return weights
    fingerprint, copy = weights.seal(), partial(_copy, store, weights)

    def is_kept() -> bool:
        return store.size(f"weights/{fingerprint}") is not None

    if sum(len(entry.pieces) for entry in weights.index.parameters.values()) > _FEW_PIECES:
        finish_in_turns(store, f"cluster/weights/{fingerprint}", store.timeout, copy, is_kept)
    elif not is_kept():
        copy()
    return StoredWeights(store, fingerprint)


def _copy(store: Store, weights: FromArrays | StoredWeights) -> None:
    """The index goes last, which commits the pieces."""
    there = set(store.files("weights"))

    def keep(hash: str, data: Buffer) -> None:
        name = f"weights/{hash}"
        if hash in there:
            if store.holds(name, bytes(as_bytes(data))):
                return
            store.delete(name)
        store.create(name, [data])

    pieces: Iterator[tuple[str, Buffer]] = weights.pieces()
    while some := dict(islice(pieces, THREADS)):
        in_threads(lambda piece: keep(*piece), list(some.items()))
    store.ensure(f"weights/{weights.seal()}", weights.index.encode())
