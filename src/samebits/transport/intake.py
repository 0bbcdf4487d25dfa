"""Bounds the large requests that a host has in memory, however many peers send at once.

Such a request's asker waits here for its turn, and only then sends it.
"""

from collections.abc import Callable, Hashable
from typing import NamedTuple

UNASKED_BYTES = 512 << 10  # that a payload may have without waiting for room
INTAKE_BYTES = 96 << 20  # Another payload may come while those without an answer have fewer.


class _Waiting(NamedTuple):
    nbytes: int
    rank: int
    admit: Callable[[], None]


class Intake:
    """The lowest rank goes first, and then the oldest. So many requests have been `admitted`."""

    def __init__(self) -> None:
        self._waiting: dict[Hashable, _Waiting] = {}
        self._sizes: dict[Hashable, int] = {}
        self._nbytes = self.admitted = 0

    def ask(self, request: Hashable, nbytes: int, rank: int, admit: Callable[[], None]) -> None:
        self._waiting[request] = _Waiting(nbytes, rank, admit)
        self._admit()

    def is_waiting(self, request: Hashable) -> bool:
        return request in self._waiting

    def end(self, *requests: Hashable) -> None:
        """They have their answers, or are to hold up no other."""
        for request in requests:
            self._waiting.pop(request, None)
            self._nbytes -= self._sizes.pop(request, 0)
        self._admit()

    def _admit(self) -> None:
        while self._waiting and self._nbytes < INTAKE_BYTES:
            request = min(self._waiting, key=lambda each: self._waiting[each].rank)
            self._sizes[request], _, admit = self._waiting.pop(request)
            self._nbytes += self._sizes[request]
            self.admitted += 1
            admit()
