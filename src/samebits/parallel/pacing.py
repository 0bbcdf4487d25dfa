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
# A host left with no work can't show that it has recovered, so it is tried again.
RETRY_WINDOWS = 16


class Pacer:
    def __init__(self, even: Shares, levels: int) -> None:
        self.shares = self._even = even
        self._levels = levels
        self._window: list[Mapping[int, float]] = []
        self._hosts = range(len(even.layout.ranks))
        self._relative = [1.0] * len(self._hosts)
        self._unseen = [0] * len(self._hosts)

    def observe(self, paces: Mapping[int, float]) -> None:
        """Take in one step's seconds a leaf, for each host that had leaves."""
        self._window.append(paces)
        if len(self._window) == WINDOW:
            self._measure()
            self._window = []
            self.shares = self._choose()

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

    def _choose(self) -> Shares:
        if set(self._relative) == {1.0}:
            return self._even
        new = Shares(self._even.layout, self._even.root.size, self._relative)
        better = self._finish(new) <= WORTHWHILE * self._finish(self.shares)
        return new if better and new.depth() <= self._levels else self.shares

    def _finish(self, shares: Shares) -> float:
        return max(shares.busiest(host) * self._relative[host] for host in self._hosts)
