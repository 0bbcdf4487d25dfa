"""A send window that lost to `samebits.transport.window`: see ../send-window.md.

To try it in a mesh, give `receipt` the round trip as a third argument, which it has no use for.
"""

import heapq
import math
from collections import defaultdict, deque
from collections.abc import Iterator
from typing import Generic, TypeVar

Frame = TypeVar("Frame")

# What may always be on its way. Ranks that share a link each add this, which evens out their rates.
LEAST_BYTES = 512 << 10
# Beyond it, what the link carries in a round trip and this long: a peer's thread may be late.
SLACK_SECONDS = 0.01
# One receipt stands for at least this much, sent to any peers, so small frames seldom need one.
RECEIPT_BYTES = 32 << 10
SPREAD = 8


class Window(Generic[Frame]):
    """A frame may leave while fewer bytes await a receipt than `LEAST_BYTES` and the credit.

    A receipt gives its bytes as credit, for its peer's quickest round trip and `SLACK_SECONDS`.
    So the window doubles in each round trip, until receipts come later than that.
    """

    def __init__(self) -> None:
        self._line: deque[tuple[int, int, Frame]] = deque()
        self._unasked = self._awaited = self._credit = 0
        self._asked: defaultdict[int, deque[tuple[float, int]]] = defaultdict(deque)
        self._quickest: dict[int, float] = {}
        self._expiries: list[tuple[float, int]] = []

    def add(self, peer: int, size: int, frame: Frame) -> None:
        self._line.append((peer, size, frame))

    def release(self, now: float) -> Iterator[tuple[Frame, bool]]:
        """The frames that may leave, oldest first, and whether each must ask for a receipt."""
        while self._expiries and self._expiries[0][0] <= now:
            self._credit -= heapq.heappop(self._expiries)[1]
        while self._line and self._awaited < LEAST_BYTES + self._credit:
            peer, size, frame = self._line.popleft()
            self._unasked += size
            if asks := self._unasked >= RECEIPT_BYTES:
                self._asked[peer].append((now, self._unasked))
                self._awaited += self._unasked
                self._unasked = 0
            yield frame, asks

    def awaits(self, peer: int) -> bool:
        return bool(self._asked[peer])

    def receipt(self, peer: int, now: float) -> None:
        """`peer` has the oldest frame that asked it for a receipt."""
        sent, size = self._asked[peer].popleft()
        self._quickest[peer] = min(now - sent, self._quickest.get(peer, math.inf))
        self._awaited -= size
        credit, lasts = size // SPREAD, SPREAD * (self._quickest[peer] + SLACK_SECONDS)
        self._credit += credit
        heapq.heappush(self._expiries, (now + lasts, credit))
