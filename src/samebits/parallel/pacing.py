"""Less work for a slow host. Every rank sees the same times, so all derive the same shares."""

from collections.abc import Mapping
from statistics import median_low

from samebits.parallel.shares import Shares

# A host counts as slower or faster than the rest only if it was, by this factor, in every step
# of a window. One late step, or a noisy neighbour that comes and goes, changes nothing.
WINDOW = 4
MARGIN = 1.25
# New shares must promise this much, since they cost new programs and usually more traffic.
WORTHWHILE = 0.9
# After this many windows, a host left with no work is tried again, and so are shares that failed.
RETRY_WINDOWS = 16


class Pacer:
    """Uneven shares send more gradients, over a link of unknown speed. So each is on trial for a
    window, and is undone unless it shortens the step."""

    def __init__(self, even: Shares, levels: int) -> None:
        self.shares = self._even = even
        self._levels = levels
        self._window: list[Mapping[int, float]] = []
        self._seconds: list[float] = []
        self._to_beat: tuple[Shares, float] | None = None
        self._resting = 0
        self._hosts = range(len(even.layout.ranks))
        self._relative = [1.0] * len(self._hosts)
        self._unseen = [0] * len(self._hosts)

    def observe(self, paces: Mapping[int, float], seconds: float) -> None:
        """Take in one step's `seconds`, and the seconds a leaf of each host that had leaves."""
        self._window.append(paces)
        self._seconds.append(seconds)
        if len(self._window) == WINDOW:
            self._measure()
            self.shares = self._choose(median_low(self._seconds))
            self._window, self._seconds = [], []

    def _measure(self) -> None:
        times: dict[int, list[float]] = {}
        for paces in self._window:
            for host, pace in paces.items():
                times.setdefault(host, []).append(pace)
        typical = median_low(map(median_low, times.values()))
        for host in self._hosts:
            self._unseen[host] = 0 if host in times else self._unseen[host] + 1
            if host in times:
                stands_out = (
                    min(times[host]) > typical * MARGIN or max(times[host]) < typical / MARGIN
                )
                self._relative[host] = median_low(times[host]) / typical if stands_out else 1.0
            elif self._unseen[host] >= RETRY_WINDOWS:
                self._relative[host] = 1.0

    def _choose(self, seconds: float) -> Shares:
        to_beat, self._to_beat = self._to_beat, None
        self._resting = max(0, self._resting - 1)
        if set(self._relative) == {1.0}:
            return self._even
        if to_beat and seconds >= to_beat[1]:
            self._resting = RETRY_WINDOWS
            return to_beat[0]
        if self._resting:
            return self.shares
        new = Shares(self._even.layout, self._even.root.size, self._relative)
        better = self._finish(new) <= WORTHWHILE * self._finish(self.shares)
        if not better or new.depth() > self._levels:
            return self.shares
        self._to_beat = self.shares, seconds
        return new

    def _finish(self, shares: Shares) -> float:
        return max(shares.loads[host] * self._relative[host] for host in self._hosts)
