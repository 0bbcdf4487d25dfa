"""The hosts that are left out of the job for a while, whatever they did wrong."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field

from samebits.cluster.protocol.context import Context
from samebits.store.log.parts import Quarantined

FIRST_TERM = 4  # time-outs
MOST_DOUBLINGS = 12
MEMORY = 40  # time-outs without a fault, after which a host's earlier ones are forgotten


@dataclass
class _Record:
    strikes: Counter[str] = field(default_factory=Counter)
    terms: int = 0
    until: float = 0.0
    forget_at: float = 0.0
    reason: str = ""


class Quarantine:
    """Each term is twice as long as the host's last. The log passes them on to the next leader.

    Records go by a host's `first_name`, so that a restart doesn't clear them.
    """

    def __init__(self, context: Context, first_name: Callable[[str], str]) -> None:
        self._context, self._first_name = context, first_name
        self._records: dict[str, _Record] = {}

    def __contains__(self, name: str) -> bool:
        record = self._records.get(self._first_name(name))
        return record is not None and self._context.now < record.until

    def add(self, name: str, reason: str, cost: float = 0.0) -> float:
        """Leave a host out, and return for how long. `cost` is the time that its fault wastes."""
        record = self._record(name)
        if name in self:  # The job needed it all the same.
            return round(record.until - self._context.now)
        seconds = self._term(record.terms, cost)
        self._hold(Quarantined(name, reason, seconds, record.terms + 1))
        return seconds

    def begin_again(self, names: Iterable[str], cost: float) -> None:
        """These hosts' terms start now, since the fault that they had a part in goes on."""
        for name in names:
            if (record := self._record(name)).terms:
                seconds = max(self._term(record.terms - 1, cost), record.until - self._context.now)
                self._hold(Quarantined(name, record.reason, seconds, record.terms))

    def _term(self, earlier: int, cost: float) -> float:
        first = max(FIRST_TERM * self._context.timeout, 2 * cost)
        return first * 2.0 ** min(earlier, MOST_DOUBLINGS)

    def strike(self, name: str, way: str, allowed: int) -> bool:
        """Count a fault. Returns whether the host has had more than `allowed` in this way."""
        record = self._record(name)
        record.strikes[way] += 1
        record.forget_at = max(record.forget_at, self._context.now + MEMORY * self._context.timeout)
        return record.strikes[way] > allowed

    def forgive(self, way: str, but: Collection[str]) -> None:
        """Start every other host's count of such faults again."""
        spared = set(map(self._first_name, but))
        for name, record in self._records.items():
            if name not in spared:
                record.strikes[way] = 0

    def acquit(self, names: Iterable[str]) -> None:
        """Take hosts back at once, because the fault was not theirs."""
        for name in names:
            self._records.pop(self._first_name(name), None)

    def entries(self, names: Iterable[str]) -> tuple[Quarantined, ...]:
        """The named hosts that are in quarantine, the soonest to return first."""
        now = self._context.now
        held = [(name, self._records[self._first_name(name)]) for name in names if name in self]
        found = [Quarantined(n, r.reason, round(r.until - now, 3), r.terms) for n, r in held]
        return tuple(sorted(found, key=lambda entry: (entry.seconds, entry.name)))

    def restore(self, entries: Iterable[Quarantined]) -> None:
        for entry in entries:
            self._hold(entry)

    def _hold(self, entry: Quarantined) -> None:
        record = self._record(entry.name)
        record.terms, record.reason = entry.terms, entry.reason
        record.until = self._context.now + entry.seconds
        record.forget_at = record.until + max(MEMORY * self._context.timeout, 2 * entry.seconds)

    def _record(self, name: str) -> _Record:
        now = self._context.now
        self._records = {n: record for n, record in self._records.items() if now < record.forget_at}
        return self._records.setdefault(self._first_name(name), _Record())
