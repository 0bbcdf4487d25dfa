"""Keeps the chunk hashes of large data files in the store, so that a restart reads few bytes."""

from samebits.store.files import Store

MAX_MEMO_BYTES = 4 << 30


class StoreMemo:
    """A cache. The spec's fingerprint vouches for it, and its reader checks it."""

    def __init__(self, store: Store, read_only: bool = False) -> None:
        self._store = store
        self._read_only = read_only

    def get(self, key: str) -> bytes | None:
        return self._store.read(f"hashes/{key}", MAX_MEMO_BYTES)

    def put(self, key: str, value: bytes) -> None:
        if not self._read_only:
            self._store.replace(f"hashes/{key}", value)
