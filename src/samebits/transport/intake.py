"""Bounds the large requests that a host has in memory, however many peers send at once.

Such a request's header waits here for its turn, and only then is its payload sent.
"""

from collections.abc import Callable, Hashable
from typing import NamedTuple

UNASKED_BYTES = 512 << 10  # that a payload may have without waiting for room
INTAKE_BYTES = 96 << 20  # Another payload may come while those without an answer have fewer.


class _Waiting(NamedTuple):
    nbytes: int
    admit: Callable[[], None]


class Intake:
    """First come, first served. So many requests have been `admitted`."""

    def __init__(self) -> None:
        self._waiting: dict[Hashable, _Waiting] = {}
        self._sizes: dict[Hashable, int] = {}
        self._nbytes = self.admitted = 0

    def ask(self, request: Hashable, nbytes: int, admit: Callable[[], None]) -> None:
        self._waiting[request] = _Waiting(nbytes, admit)
        self._admit()

    def is_waiting(self, request: Hashable) -> bool:
        return request in self._waiting

    def end(self, request: Hashable) -> None:
        """It has its answer, or is to hold up no other."""
        self._waiting.pop(request, None)
        self._nbytes -= self._sizes.pop(request, 0)
        self._admit()

    def _admit(self) -> None:
        while self._waiting and self._nbytes < INTAKE_BYTES:
            request = next(iter(self._waiting))
            self._sizes[request], admit = self._waiting.pop(request)
            self._nbytes += self._sizes[request]
            self.admitted += 1
            admit()
