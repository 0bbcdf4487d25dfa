"""A store that starts from another run's checkpoint, without a copy and without writing to it."""

from collections.abc import Sequence
from functools import cached_property
from typing import Any

from samebits.store.backend import Backend
from samebits.store.files import PATIENCE, Store


class BorrowingStore(Store):
    """The store at `url`, but the files in `folder` are read from the store at `lender`."""

    def __init__(self, url: str, lender: str, folder: str, patience: float = PATIENCE) -> None:
        super().__init__(url, patience)
        self._lender, self._folder = lender, folder

    def __reduce__(self) -> tuple[Any, ...]:
        return BorrowingStore, (self.url, self._lender, self._folder, self.patience)

    def known_to_work(self, patience: float) -> Store:
        store = BorrowingStore(self.url, self._lender, self._folder, patience)
        store._accepted = super().known_to_work(patience)._accepted
        return store

    @cached_property
    def backend(self) -> Backend:
        return _Borrowing(Store(self.url).backend, Store(self._lender).backend, self._folder)


class _Borrowing:
    """No call that changes a file can reach `lender`."""

    def __init__(self, own: Backend, lender: Backend, folder: str) -> None:
        self._own, self._lender, self._prefix = own, lender, f"{folder}/"
        self.remote = own.remote

    def create(self, name: str, parts: Sequence[memoryview], private: bool) -> bool:
        return self._own.create(name, parts, private)

    def settle(self, name: str) -> None:
        self._own.settle(name)

    def replace(self, name: str, data: bytes) -> None:
        self._own.replace(name, data)

    def delete(self, name: str) -> None:
        self._own.delete(name)

    def list(self, folder: str, prefixes: bool) -> list[str]:
        return self._own.list(folder, prefixes)

    def read(self, name: str, most: int) -> bytes | None:
        return self._holder(name).read(name, most)

    def read_into(self, name: str, offset: int, parts: Sequence[memoryview]) -> int:
        return self._holder(name).read_into(name, offset, parts)

    def size(self, name: str) -> int | None:
        return self._holder(name).size(name)

    def _holder(self, name: str) -> Backend:
        return self._lender if name.startswith(self._prefix) else self._own
