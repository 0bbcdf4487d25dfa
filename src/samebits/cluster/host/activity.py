"""Counts what a host's ranks get done between their reports, for the leader's watchdog."""

import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial

from samebits.cluster.host.traffic import TrafficMeter
from samebits.cluster.protocol.messages import Activity
from samebits.system.loop import Loop
from samebits.system.shared import Counters

FULL_SAVE, INCREMENT = 0, 1  # the kinds of upload. One may hang while the other goes on.
TICK = 0.25  # seconds between samples
LOOKS = 16  # at a rank's connections, in each watchdog
_MOVES, _HELD_UP, _SENDING, _READING, _RESENDS_TO = range(5)
_OPEN, _WRITTEN = 5, 7  # These have a counter for each kind.


class ActivityCounters:
    """One generation's. The fork server makes and samples them, and its ranks count."""

    def __init__(self, generation: int, part_bytes: int = 1) -> None:
        self._generation, self._part_bytes = generation, part_bytes
        self._counters = Counters(9)
        self.held_up_seconds = 0.0  # of this process, until it resets them
        self._written = [0, 0]
        self._waited = [0.0, 0.0]
        self._meter, self._is_sending = TrafficMeter(), False  # of this process

    def watch_traffic(self, loop: Loop, watchdog: float) -> None:
        """For each rank, in its loop's thread. Bytes on their way count as moves."""
        traffic = self._meter.look()
        if any(traffic):
            self.note_move()
        self._counters.add(_SENDING, traffic.is_sending - self._is_sending)
        self._is_sending = traffic.is_sending
        loop.later(watchdog / LOOKS, partial(self.watch_traffic, loop, watchdog))

    def count_reads(self, change: int) -> None:
        self._counters.add(_READING, change)

    def note_move(self) -> None:
        self._counters.add(_MOVES)

    def note_resends(self, rank: int, is_resending: bool) -> None:
        """Of several links that lose packets, the last to say so is named."""
        if is_resending:
            self._counters.set(_RESENDS_TO, rank + 1)
        elif self._counters.get(_RESENDS_TO) == rank + 1:
            self._counters.set(_RESENDS_TO, 0)

    def note_shard(self, kind: int) -> None:
        self._counters.add(_WRITTEN + kind)
        self.note_move()

    @contextmanager
    def uploading(self, kind: int) -> Iterator[None]:
        self._counters.add(_OPEN + kind)
        try:
            yield
        finally:
            self._counters.add(_OPEN + kind, -1)

    @contextmanager
    def one_upload(self, is_increment: bool) -> Iterator[None]:
        kind = INCREMENT if is_increment else FULL_SAVE
        with self.uploading(kind):
            yield
        self.note_shard(kind)

    @contextmanager
    def held_up(self) -> Iterator[None]:
        """While training waits for a save."""
        self._counters.add(_HELD_UP)
        began = time.perf_counter()
        yield
        self.held_up_seconds += time.perf_counter() - began
        self._counters.add(_HELD_UP, -1)

    def sample(self) -> Activity:
        """Call it every `TICK`. Time in which the host is paused then doesn't count.

        Nor does time in which it is sending. That stops an upload's clock and doesn't reset it,
        since the bytes may be another's.
        """
        get = self._counters.get
        for kind in FULL_SAVE, INCREMENT:
            written = get(_WRITTEN + kind)
            if not get(_OPEN + kind) or written != self._written[kind]:
                self._waited[kind] = 0.0
            elif not (self._waited[kind] and get(_SENDING)):
                self._waited[kind] += TICK
            self._written[kind] = written
        return Activity(
            self._generation,
            get(_MOVES),
            max(self._waited),
            bool(get(_HELD_UP)),
            self._part_bytes,
            bool(get(_READING)),
            rank - 1 if (rank := get(_RESENDS_TO)) else None,
        )


class CountedSlots:
    """Turns at the store. The end of each counts as a move."""

    def __init__(self, slots: AbstractContextManager[None], counters: ActivityCounters) -> None:
        self._slots, self._counters = slots, counters

    def __enter__(self) -> None:
        self._slots.__enter__()
        self._counters.count_reads(1)

    def __exit__(self, *_: object) -> None:
        self._counters.count_reads(-1)
        self._slots.__exit__(None, None, None)
        self._counters.note_move()
