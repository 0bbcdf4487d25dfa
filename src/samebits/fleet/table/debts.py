"""The one measure of holding up, for either kind of step. See journal/holding-up.md."""

import math
from collections.abc import Collection
from statistics import median_low

WORTH_A_LOSS = 15.0  # seconds that a host has cost the job, before any job goes on without it
PAYBACK = 1 / 4  # of each second in which the job doesn't wait for it
LONGEST_LOOK = 1.0  # seconds. After a longer gap, it was the leader that was late.
MEMORY = 600.0  # seconds in which a past delay fades to about a third
IN_A_ROW = 3  # slow requests, before they say anything of a host. A store may stall two by chance.


class Debts:
    """`of` has how long the job has waited for each host. Other time makes up for that.

    A wait is charged while it lasts, so no verdict needs the step that the host holds up.
    """

    def __init__(self) -> None:
        self.of: dict[str, float] = {}
        self._seen_at: float | None = None

    def charge(self, late: Collection[str], now: float, excused: Collection[str] = ()) -> None:
        """`late` has the hosts that the job is waiting for now. The `excused` repay nothing."""
        passed = 0.0 if self._seen_at is None else min(now - self._seen_at, LONGEST_LOOK)
        self._seen_at = now
        self._add(late, passed, excused)

    def _add(self, late: Collection[str], passed: float, excused: Collection[str]) -> None:
        for name in sorted({*late, *self.of}):
            rate = 1 if name in late else 0 if name in excused else -PAYBACK
            debt = self.of.pop(name, 0.0) + passed * rate
            if debt > 0:
                self.of[name] = debt

    def over(self, limit: float) -> list[str]:
        """The largest debt comes first."""
        names = (name for name, debt in self.of.items() if debt > limit)
        return sorted(names, key=lambda name: -self.of[name])


class StoreDebts(Debts):
    """For waits that may be the store's doing, whether it is out, or stalls requests at random.

    Nobody is charged before the time `excused_until`, which an outage moves on.
    """

    def __init__(self) -> None:
        super().__init__()
        self.excused_until = -math.inf
        self._open: dict[str, float] = {}  # the seconds of each wait that is under way
        self._longest: dict[str, float] = {}  # of each debtor's waits that have ended
        self._recent: dict[str, float] = {}  # the sum of each host's waits, which fades

    def charge(self, late: Collection[str], now: float, excused: Collection[str] = ()) -> None:
        super().charge(() if now < self.excused_until else late, now, excused)

    def _add(self, late: Collection[str], passed: float, excused: Collection[str]) -> None:
        super()._add(late, passed, excused)
        for name in self._open.keys() - set(late):
            self._longest[name] = max(self._longest.get(name, 0.0), self._open.pop(name))
        self._longest = {name: x for name, x in self._longest.items() if name in self.of}
        for name in self._recent.keys() - set(late):
            self._recent[name] *= 1 - passed / MEMORY
        for name in late:
            self._open[name] = self._open.get(name, 0.0) + passed
            self._recent[name] = self._recent.get(name, 0.0) + passed

    def beyond_chance(self, limit: float, hosts: Collection[str]) -> list[str]:
        """Those of the `hosts` that are over the limit, without their longest wait that has ended.

        A store's stalls hit all alike, so one must also have been far later than is usual lately.
        """

        def is_own(name: str) -> bool:
            others = [self._recent.get(x, 0.0) for x in hosts if x != name]
            beyond_usual = self._recent[name] - 2 * median_low(others or [0.0])
            return min(self.of[name], beyond_usual) > self._limit_of(name, limit)

        return [name for name in self.over(limit) if name in hosts and is_own(name)]

    def cap(self, limit: float) -> None:
        """A host that can't be spared must not run up more than it can soon repay."""
        self.of = {name: min(x, self._limit_of(name, limit)) for name, x in self.of.items()}

    def keep_only(self, hosts: Collection[str]) -> None:
        for each in self.of, self._open, self._longest, self._recent:
            for name in [x for x in each if x not in hosts]:
                del each[name]

    def _limit_of(self, name: str, limit: float) -> float:
        return limit + min(self._longest.get(name, 0.0), limit)


def are_few(late: int, others: int) -> bool:
    """If most hosts are late together, the store or the job is the cause."""
    return late < others or late == others == 1
