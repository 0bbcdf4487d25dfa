"""Counts what a host's ranks get done between their reports, for the leader's watchdog."""

import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager

from samebits.cluster.protocol.messages import Activity
from samebits.system.shared import Counters

FULL_SAVE, INCREMENT = 0, 1  # the kinds of upload. One may hang while the other goes on.
TICK = 0.25  # seconds between samples
_MOVES, _HELD_UP, _OPEN, _WRITTEN = 0, 1, 2, 4  # The last two have a counter for each kind.


class ActivityCounters:
    """One generation's. The fork server makes and samples them, and its ranks count."""

    def __init__(self, generation: int, part_bytes: int = 1) -> None:
        self._generation, self._part_bytes = generation, part_bytes
        self._counters = Counters(6)
        self.held_up_seconds = 0.0  # of this process, until it resets them
        self._written = [0, 0]
        self._waited = [0.0, 0.0]

    def note_move(self) -> None:
        self._counters.add(_MOVES)

    def note_shard(self, kind: int) -> None:
        self._counters.add(_WRITTEN + kind)
        self.note_move()

    @contextmanager
    def uploading(self, kind: int) -> Iterator[None]:
        self._counters.add(_OPEN + kind)
        yield
        self._counters.add(_OPEN + kind, -1)

    @contextmanager
    def held_up(self) -> Iterator[None]:
        """While training waits for a save."""
        self._counters.add(_HELD_UP)
        began = time.perf_counter()
        yield
        self.held_up_seconds += time.perf_counter() - began
        self._counters.add(_HELD_UP, -1)

    def sample(self) -> Activity:
        """Call it every `TICK`. Time in which the host is paused then doesn't count."""
        get = self._counters.get
        for kind in FULL_SAVE, INCREMENT:
            written = get(_WRITTEN + kind)
            is_waiting = get(_OPEN + kind) and written == self._written[kind]
            self._waited[kind] = self._waited[kind] + TICK if is_waiting else 0.0
            self._written[kind] = written
        return Activity(
            self._generation, get(_MOVES), max(self._waited), bool(get(_HELD_UP)), self._part_bytes
        )


class CountedSlots:
    """Turns at the store. The end of each counts as a move."""

    def __init__(self, slots: AbstractContextManager[None], counters: ActivityCounters) -> None:
        self._slots, self._counters = slots, counters

    def __enter__(self) -> None:
        self._slots.__enter__()

    def __exit__(self, *_: object) -> None:
        self._slots.__exit__(None, None, None)
        self._counters.note_move()
