"""What one rank did and when, for `samebits trace`. While it is off, nothing is recorded.

To show a new piece of work, in any thread, put it under `with mesh.timeline.span("name"):`. Its
name becomes a column of the table. The mesh records every frame by itself.
"""

import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from time import perf_counter

from msgspec import Struct

from samebits.arithmetic import wait

TICK = 0.05  # seconds over which traffic is added up
_NOTHING = nullcontext()


class Event(Struct, frozen=True, array_like=True):
    """Times are in seconds on the host's monotonic clock."""

    name: str
    thread: str
    began: float
    ended: float
    details: dict[str, float]


class Recording(Struct):
    """`seconds` is the computing thread's time under each name, without what was nested inside it.

    `transfers` and `traffic` are by direction, "send" or "receive". The first has each operation's
    start, end and bytes, and the second the bytes in each `TICK`.
    """

    events: list[Event] = []
    seconds: dict[str, float] = {}
    transfers: dict[str, dict[str, tuple[float, float, int]]] = {}
    traffic: dict[str, dict[int, int]] = {}


class Timeline:
    def __init__(self) -> None:
        self.on = False
        self.note_move: Callable[[], None] = lambda: None  # for the watchdog. Each span is one.
        self._lock = threading.Lock()
        self._nested = 0.0  # of the computing thread's innermost open span
        self._depth, self._helped = 0, 0.0
        self._recording, self._followed = _empty(), threading.main_thread()

    def follow_this_thread(self) -> None:
        """Accounts for the calling thread's time, since that thread runs the passes."""
        self._followed = threading.current_thread()

    def span(self, name: str, **details: float) -> AbstractContextManager[None]:
        self.note_move()
        return self._measure(name, details) if self.on else _NOTHING

    def tally(self, name: str) -> AbstractContextManager[None]:
        """Times something that happens too often to draw, and keeps only its total."""
        return self._measure(name, None) if self.on else _NOTHING

    def since(self, name: str, began: float) -> None:
        """A span that began before this timeline did, and ends now."""
        if self.on:
            self._add(name, began, perf_counter(), {}, 0.0)

    def moved(self, direction: str, operation: str, nbytes: int, began: float) -> None:
        """A frame has left or arrived. Those of one operation make one span."""
        now = perf_counter()
        with self._lock:
            transfers = self._recording.transfers[direction]
            first, _, total = transfers.get(operation, (began or now, now, 0))
            transfers[operation] = first, now, total + nbytes
            self._recording.traffic[direction][int(now / TICK)] += nbytes

    def take(self) -> Recording:
        """All since the last call."""
        with self._lock:
            recording, self._recording = self._recording, _empty()
        return recording

    @contextmanager
    def _measure(self, name: str, details: dict[str, float] | None) -> Iterator[None]:
        if followed := threading.current_thread() is self._followed:
            self._count_help()
        outer, began = self._nested, perf_counter()
        if followed:
            self._nested = 0.0
            self._depth += 1
        yield
        if followed:
            self._count_help()
            self._depth -= 1
        ended = perf_counter()
        self._add(name, began, ended, details, self._nested)
        if followed:
            self._nested = outer + ended - began

    def _count_help(self) -> None:
        """Counts work for other ranks as "helping". It is done inside waits, but isn't waiting."""
        seconds, self._helped = wait.helped() - self._helped, wait.helped()
        if seconds and self._depth:
            self._nested += seconds
            with self._lock:
                self._recording.seconds["helping"] += seconds

    def _add(
        self, name: str, began: float, ended: float, details: dict[str, float] | None, nested: float
    ) -> None:
        current = threading.current_thread()
        with self._lock:
            if current is self._followed:
                self._recording.seconds[name] += ended - began - nested
            if details is not None:
                thread = "" if current is threading.main_thread() else current.name
                self._recording.events.append(Event(name, thread, began, ended, details))


def _empty() -> Recording:
    return Recording([], defaultdict(float), defaultdict(dict), defaultdict(Counter))
