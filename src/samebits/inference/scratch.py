"""The scratch store, where hosts that run one line agree on the work and leave its results."""

import json
import os
from collections.abc import Mapping
from typing import Any, NamedTuple

import msgspec
import numpy as np
from blake3 import blake3

from samebits import __version__, text
from samebits.data import Dataset
from samebits.data.mixture import Joined
from samebits.errors import Diverged, Refused
from samebits.graph.graph import Graph
from samebits.models.trained.model import Trained
from samebits.store import Store, open_store
from samebits.store.scratch import require_apart

_HASH_BYTES = 32
_DISPUTE = "dispute"
_ROWS_AT_ONCE = 64


class Request(NamedTuple):
    """All that decides a result, apart from the model, by the names that a refusal gives."""

    facts: Mapping[str, object]
    result: Any  # its type


class FirstRows:
    """So many rows of a dataset, as one of a request's facts."""

    def __init__(self, dataset: Dataset, count: int) -> None:
        self._dataset, self._count = dataset, count

    def fingerprint(self) -> str:
        """A class may state its old fingerprint for new rows, so such rows are read."""
        seal = self._dataset.seal()
        if not _is_stated(self._dataset):
            return seal
        hashed = blake3(seal.encode())
        for first in range(0, self._count, _ROWS_AT_ONCE):
            batch = self._dataset.read(np.arange(first, min(first + _ROWS_AT_ONCE, self._count)))
            for name in sorted(batch):
                hashed.update(batch[name].tobytes())
        return hashed.hexdigest()


class Results(NamedTuple):
    """The results of one request. Their `folder` is named by its hash, so no other's are there."""

    store: Store
    folder: str

    def put(self, name: str, value: object) -> None:
        """Raises `Diverged` if another host has put another value."""
        path = f"{self.folder}/{name}"
        body = json.dumps(msgspec.to_builtins(value)).encode()  # `json` keeps NaN and infinities.
        if self.store.create(path, [_checksum(path, body), body]):
            return
        if self._body(path) not in (None, body):
            self.store.create(f"{self.folder}/{_DISPUTE}", [name.encode()])
            self.require_no_dispute()

    def get(self, name: str, kind: Any) -> Any:
        """The value, or None if it has to be computed."""
        body = self._body(f"{self.folder}/{name}")
        return None if body is None else msgspec.convert(json.loads(body), kind, str_keys=True)

    def has(self, name: str) -> bool:
        return self.store.size(f"{self.folder}/{name}") is not None

    def names(self, folder: str) -> list[str]:
        return self.store.files(f"{self.folder}/{folder}")

    def require_no_dispute(self) -> None:
        if self.has(_DISPUTE):
            raise Diverged(
                f"Two hosts got different results for the same work in {self.store.url}, so one "
                "of them computes wrongly. Run it again with a new --scratch, on other hosts."
            )

    def _body(self, path: str) -> bytes | None:
        """A damaged file is deleted, to make room for a new one."""
        size = self.store.size(path)
        if size is None:
            return None
        data = bytearray(size)
        self.store.read_into(path, 0, [data])
        body = bytes(data[_HASH_BYTES:])
        if data[:_HASH_BYTES] == _checksum(path, body):
            return body
        self.store.delete(path)
        return None


class Scratch:
    """One call's view of the store. A call makes the same requests on every host, in one order."""

    def __init__(self, url: str | os.PathLike[str], trained: Trained) -> None:
        self._store, self._trained = open_store(url), trained
        self._requests = 0
        require_apart(self._store, [trained.name])

    def agree(self, graph: Graph, asked: Mapping[str, object]) -> Results:
        """Refuses a request that is not the first host's."""
        facts = {
            "release": __version__,
            "step": self._trained.step,
            "weights": (self._trained.spec, self._trained.fingerprint),
            "precision": graph.precision,
            **asked,
            "model": graph,
        }
        ours = {name: _hash(value) for name, value in facts.items()}
        self._requests += 1
        path = f"requests/{self._requests}.json"
        try:
            found = self._store.claim(path, msgspec.json.encode(ours))
            theirs = msgspec.json.decode(found, type=dict[str, str])
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise Refused(f"{self._store.path(path)} is damaged. Use a new --scratch.") from None
        if differing := [name for name in ours | theirs if ours.get(name) != theirs.get(name)]:
            what = "command" if ours.keys() != theirs.keys() else differing[0]
            raise Refused(
                f"{self._store.url} is in use for other work, which differs in its "
                f"{text.printable(what)}. Give every host the same line, with --step if the run "
                "still trains, or use a new --scratch."
            )
        return Results(self._store, f"results/{_hash(ours)}")


def _hash(value: object) -> str:
    return blake3(msgspec.msgpack.encode(value, enc_hook=_as_builtins)).hexdigest()


def _is_stated(dataset: Dataset) -> bool:
    if isinstance(dataset, Joined):
        return any(map(_is_stated, dataset.sources.values()))
    return dataset.sample_of_stated() is not None


def _as_builtins(value: Any) -> object:
    return value.fingerprint() if isinstance(value, FirstRows) else np.asarray(value).tolist()


def _checksum(path: str, body: bytes) -> bytes:
    return blake3(path.encode()).update(body).digest()
