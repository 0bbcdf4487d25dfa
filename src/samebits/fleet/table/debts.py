"""The one measure of holding up, for either kind of step. See journal/holding-up.md."""

from collections.abc import Collection

WORTH_A_LOSS = 15.0  # seconds that a host has cost the job, before any job goes on without it
PAYBACK = 1 / 4  # of each second in which the job doesn't wait for it
LONGEST_LOOK = 1.0  # seconds. After a longer gap, it was the leader that was late.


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
        for name in sorted({*late, *self.of}):
            rate = 1 if name in late else 0 if name in excused else -PAYBACK
            debt = self.of.pop(name, 0.0) + passed * rate
            if debt > 0:
                self.of[name] = debt

    def over(self, limit: float) -> list[str]:
        """The largest debt comes first."""
        names = (name for name, debt in self.of.items() if debt > limit)
        return sorted(names, key=lambda name: -self.of[name])


def are_few(late: int, others: int) -> bool:
    """If most hosts are late together, the store or the job is the cause."""
    return late < others or late == others == 1
