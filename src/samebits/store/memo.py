"""Keeps the chunk hashes of large files in the run's store, so that no restart rereads them."""

from samebits.store.backends.files import Store

_MAX_BYTES = 1 << 32


class StoreMemo:
    """A `data.Memo`. One that is `read_only` adds nothing to the run."""

    recalls = True

    def __init__(self, store: Store, *, read_only: bool = False, by_place: bool = False) -> None:
        self.by_place = by_place
        self._store = store
        self._read_only = read_only

    def get(self, key: str) -> bytes | None:
        return self._store.read(f"hashes/{key}", _MAX_BYTES)

    def put(self, key: str, value: bytes) -> bool:
        return self._read_only or self._store.create(f"hashes/{key}", [value])

    def drop(self, key: str) -> None:
        if not self._read_only:
            self._store.delete(f"hashes/{key}")
