"""Requests that wait a moment for their answer, where their askers would otherwise poll."""

import time
from collections import deque
from collections.abc import Callable, Hashable

from samebits.system.loop import Loop

HOLD_SECONDS, TRY_SECONDS = 0.5, 0.01

Attempt = Callable[[bool], bool]  # given whether it is the last, it says whether it has answered


class HeldRequests:
    """All hosts ask for the same at once, so only the oldest of equal requests is tried again."""

    def __init__(self, loop: Loop) -> None:
        self._loop = loop
        self._held: dict[Hashable, deque[tuple[float, Attempt]]] = {}

    def serve(self, request: Hashable, attempt: Attempt) -> None:
        if attempt(False):
            return
        if not self._held:
            self._loop.later(TRY_SECONDS, self._try_again)
        self._held.setdefault(request, deque()).append((time.monotonic() + HOLD_SECONDS, attempt))

    def _try_again(self) -> None:
        now = time.monotonic()
        for equals in self._held.values():
            while equals and equals[0][1](now >= equals[0][0]):
                equals.popleft()
        self._held = {request: equals for request, equals in self._held.items() if equals}
        if self._held:
            self._loop.later(TRY_SECONDS, self._try_again)
