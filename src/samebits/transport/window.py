"""How much a rank may have on its way to all of its peers together. There is no I/O here.

TCP limits each connection by itself. Dozens of them then overflow the queue of the link that they
share, and each goes at its own pace, whatever is needed first. So bulk frames wait in one queue,
and acks from the peers let them go.
"""

from collections import defaultdict, deque
from collections.abc import Iterator
from typing import Generic, TypeVar

Frame = TypeVar("Frame")

# What may always be on its way. Ranks that share a link each add this, which evens out their rates.
LEAST_BYTES = 512 << 10
LEAST_FRAMES = 3  # or the link would stand still between large ones
# An ack is on time within two round trips, and this long for queues and for a core.
SLACK_SECONDS = 0.025
# The part of a correction that is made in one round trip, since acks come in bursts.
GAIN = 0.25
# One ack stands for at least this much, sent to any peers, so small frames seldom need one.
ACK_BYTES = 128 << 10
# Inside one machine no link can overflow, only sockets' memory. Both sizes are multiplied by this.
LOOPBACK_SCALE = 4
MOST_ACKS = 16  # for a whole window, since each costs as much of a core as a frame


class Window(Generic[Frame]):
    """A frame may leave while under `size` bytes, or under `LEAST_FRAMES`, await an ack.

    The size tends to `LEAST_BYTES`, plus what the link carries in the time allowed for an ack.
    """

    def __init__(self, loopback: bool = False) -> None:
        scale = LOOPBACK_SCALE if loopback else 1
        self._least, self._ack_bytes = LEAST_BYTES * scale, ACK_BYTES * scale
        self.size: float = self._least
        self._queue: deque[tuple[int, int, Frame]] = deque()
        # Of frames that had to wait, and the time in which any did: they give the link's speed.
        self.held_bytes, self.held_seconds = 0, 0.0
        self._held_since: float | None = None
        self._unasked = self._awaited = self._acks = 0
        self._asked: defaultdict[int, deque[tuple[float, int]]] = defaultdict(deque)

    def add(self, peer: int, nbytes: int, frame: Frame) -> None:
        self._queue.append((peer, nbytes, frame))

    def release(self, now: float) -> Iterator[tuple[Frame, bool]]:
        """The frames that may leave, oldest first, and whether each must ask for an ack."""
        since, self._held_since = self._held_since, None
        self.held_seconds += 0.0 if since is None else now - since
        while self._queue and (self._awaited < self.size or self._acks < LEAST_FRAMES):
            peer, nbytes, frame = self._queue.popleft()
            self.held_bytes += 0 if since is None else nbytes
            self._unasked += nbytes
            if asks := self._unasked >= max(self._ack_bytes, self.size / MOST_ACKS):
                self._asked[peer].append((now, self._unasked))
                self._awaited += self._unasked
                self._acks += 1
                self._unasked = 0
            yield frame, asks
        if self._queue:
            self._held_since = now

    def awaits(self, peer: int) -> bool:
        return bool(self._asked[peer])

    def ack(self, peer: int, now: float, round_trip: float) -> None:
        """`peer` has the oldest frame that asked it for an ack.

        `round_trip` is that of an idle link. Judged from acks it would include other ranks'
        queues, and a rank that thought it longer would starve those that didn't.
        """
        sent, nbytes = self._asked[peer].popleft()
        self._awaited -= nbytes
        self._acks -= 1
        if self._queue:  # or the window held nothing back, and this says nothing of its size
            lateness = (now - sent) / (2 * round_trip + SLACK_SECONDS)
            change = self._least + self.size * (1 - lateness)
            fraction = min(1.0, nbytes / self.size)
            self.size = max(self._least, self.size + GAIN * fraction * change)
