"""Chunk hashes, kept between starts and worked out together by hosts that start at once."""

import time
from collections.abc import Callable, Sequence
from typing import Protocol

from blake3 import blake3

from samebits.errors import Refused

_CHECK = 16  # bytes of a kept value's own hash
_PATIENCE = 10.0  # seconds, at least, before a part that another host claimed is done again
_POLL = 0.25


class Memo(Protocol):
    """Somewhere to keep chunk hashes between starts: the run's store."""

    def get(self, key: str) -> bytes | None: ...

    def put(self, key: str, value: bytes) -> bool:
        """Returns False if another has put a value there first."""

    def drop(self, key: str) -> None:
        """Removes a key, and all that begin with it and a slash."""


def recall(memo: Memo, key: str, size: int) -> bytes | None:
    """What `keep` kept, unless it is damaged."""
    kept = memo.get(key) or b""
    value = kept[_CHECK:]
    return value if len(value) == size and kept[:_CHECK] == blake3(value).digest(_CHECK) else None


def keep(memo: Memo, key: str, value: bytes) -> bytes:
    memo.put(key, blake3(value).digest(_CHECK) + value)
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
