"""Chunk hashes, kept between starts and worked out together by hosts that start at once."""

import time
from collections.abc import Callable, Container, Sequence
from itertools import count
from typing import Protocol

from blake3 import blake3

from samebits.errors import Refused

_CHECK = 16  # bytes of a kept value's own hash
_PATIENCE = 10.0  # seconds, at least, before a part that another host claimed is done again
_POLL = 0.25


class Memo(Protocol):
    """Somewhere to keep chunk hashes between starts: the run's store.

    Files are looked up by their sizes and ends, which other files can have too. So what a memo
    `recalls` is only a guess, which counts if it gives a fingerprint that is expected. With one
    that doesn't recall, files are read whole, and their hashes are kept. Where a wrong guess could
    be an expected one too, it recalls only `by_place`: for files once read where they are.
    """

    @property
    def recalls(self) -> bool: ...

    @property
    def by_place(self) -> bool: ...

    def get(self, key: str) -> bytes | None: ...

    def put(self, key: str, value: bytes) -> bool:
        """Returns False if another has put a value there first."""

    def drop(self, key: str) -> None:
        """Removes a key, and all that begin with it and a slash."""


class MemoView:
    """A memo for one of a job's inputs, such as a column or the mask, or one that won't recall."""

    def __init__(self, memo: Memo, name: str | None, recalls: bool) -> None:
        self._memo, self._name, self.recalls = memo, name, recalls
        self.by_place = memo.by_place

    def get(self, key: str) -> bytes | None:
        return self._memo.get(self._key(key))

    def put(self, key: str, value: bytes) -> bool:
        return self._memo.put(self._key(key), value)

    def drop(self, key: str) -> None:
        self._memo.drop(self._key(key))

    def _key(self, key: str) -> str:
        if self._name is None:
            return key
        stem, dot, rest = key.partition(".")
        return blake3(f"{stem} {self._name}".encode()).hexdigest()[: len(stem)] + dot + rest


def memo_for(memo: Memo | None, name: str | None) -> Memo | None:
    return None if memo is None else MemoView(memo, name, memo.recalls)


def afresh(memo: Memo | None) -> Memo | None:
    """The memo for an input whose fingerprint is not known yet."""
    return None if memo is None else MemoView(memo, None, recalls=False)


def confirmed(
    seal: Callable[[Memo | None], str], expected: Container[str | None], memo: Memo | None
) -> str:
    """An input's fingerprint. It is read whole, unless the memo has an `expected` one for it."""
    found = seal(memo)
    return found if found in expected else seal(afresh(memo))


def recall(memo: Memo, key: str, size: int) -> bytes | None:
    """What `keep` kept, unless it is damaged."""
    return _checked(memo.get(key) or b"", size)


def recall_all(memo: Memo, key: str, size: int) -> list[bytes]:
    """The values that `keep_another` kept, but for damaged ones."""
    values: list[bytes | None] = []
    while (kept := memo.get(_numbered(key, len(values)))) is not None:
        values.append(_checked(kept, size))
    return [value for value in dict.fromkeys(values) if value]


def keep_another(memo: Memo, key: str, value: bytes) -> None:
    """Adds a value to those of a key, unless it is among them."""
    for number in count():
        name = _numbered(key, number)
        if memo.put(name, _with_check(value)) or recall(memo, name, len(value)) == value:
            return


def _numbered(key: str, number: int) -> str:
    return f"{key}.{number}" if number else key


def _with_check(value: bytes) -> bytes:
    return blake3(value).digest(_CHECK) + value


def _checked(kept: bytes, size: int) -> bytes | None:
    value = kept[_CHECK:]
    return value if len(value) == size and kept == _with_check(value) else None


def keep(memo: Memo, key: str, value: bytes) -> bytes:
    memo.put(key, _with_check(value))
    return value


def work_together(
    memo: Memo, key: str, sizes: Sequence[int], work: Callable[[int], bytes]
) -> bytes:
    """Joins and keeps `work` of each part, whose results have `sizes`. Callers divide the parts.

    A claim only saves work. Whoever does a part gets the same bytes, so nothing waits for long.
    """
    folder = f"{key}.parts"
    try:
        whole = _gather(memo, key, folder, sizes, work)
    except Refused:  # The files will be mended, and the parts that were done may change too.
        memo.drop(folder)
        raise
    memo.drop(folder)
    return whole


def _gather(
    memo: Memo, key: str, folder: str, sizes: Sequence[int], work: Callable[[int], bytes]
) -> bytes:
    done: dict[int, bytes | None] = {}
    patience = _PATIENCE
    for part in range(len(sizes)):
        if whole := recall(memo, key, sum(sizes)):
            return whole
        if memo.put(f"{folder}/{part}.claim", b"claimed"):
            began = time.monotonic()
            done[part] = keep(memo, f"{folder}/{part}", work(part))
            patience = max(patience, 2 * (time.monotonic() - began))
    deadline, parts = time.monotonic() + patience, []
    for part, size in enumerate(sizes):
        while not (found := done.get(part) or recall(memo, f"{folder}/{part}", size)):
            if whole := recall(memo, key, sum(sizes)):
                return whole
            if time.monotonic() < deadline:
                time.sleep(_POLL)
            else:
                done[part] = keep(memo, f"{folder}/{part}", work(part))
        parts.append(found)
    return keep(memo, key, b"".join(parts))
