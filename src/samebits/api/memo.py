"""Keeps the chunk hashes of large files in the run's store, so that no restart rereads them."""

from os import PathLike

from samebits.store import open_store


class StoreMemo:
    def __init__(self, run: str | PathLike[str]) -> None:
        self._store = open_store(run)

    def get(self, key: str) -> bytes | None:
        return self._store.read(f"hashes/{key}", limit=1 << 32)

    def put(self, key: str, value: bytes) -> None:
        self._store.create(f"hashes/{key}", [value])
