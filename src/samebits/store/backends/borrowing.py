"""A store that starts from another run's checkpoint, without a copy and without writing to it."""

from collections.abc import Sequence
from functools import cached_property
from typing import Any

from samebits.store.backends.backend import Backend
from samebits.store.backends.files import Store


class BorrowingStore(Store):
    """The store at `url`, but the files in `folders` are read from the store at `lender`."""

    def __init__(self, url: str, lender: str, *folders: str) -> None:
        super().__init__(url)
        self._lender, self._folders = lender, folders

    @cached_property
    def backend(self) -> Backend:
        return _Borrowing(Store(self.url).backend, Store(self._lender).backend, self._folders)


class _Borrowing:
    """No call that changes a file can reach `lender`."""

    def __init__(self, own: Backend, lender: Backend, folders: Sequence[str]) -> None:
        self._own, self._lender = own, lender
        self._prefixes = tuple(f"{folder}/" for folder in folders)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._own, name)

    def read(self, name: str, most: int) -> bytes | None:
        return self._holder(name).read(name, most)

    def read_into(self, name: str, offset: int, parts: Sequence[memoryview]) -> int:
        return self._holder(name).read_into(name, offset, parts)

    def size(self, name: str) -> int | None:
        return self._holder(name).size(name)

    def details(self, folder: str) -> dict[str, tuple[int, float]]:
        """The lender's times would only show that the run was copied, which changes no file."""
        if (holder := self._holder(f"{folder}/")) is self._own:
            return holder.details(folder)
        return {name: (size, 0.0) for name, (size, _) in holder.details(folder).items()}

    def _holder(self, name: str) -> Backend:
        return self._lender if name.startswith(self._prefixes) else self._own
