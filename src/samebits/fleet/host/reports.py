"""When a host reports, and which facts the leader has yet to hear."""

import time
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from samebits.fleet.messages import Added, Fact, Report, Serial, Table
from samebits.system.loop import Loop

# Between reports: so much for each member, so that the leader gets a thousand a second at most.
GAP_A_MEMBER, LEAST_GAP, MOST_GAP = 0.001, 0.02, 0.25
LOOK_SECONDS = 0.1  # for news that only time makes
# For what no step waits for: a total's leaves, `moves`, or nothing new.
QUIET_SECONDS, QUIET_GAPS = 0.3, 3


class Reports:
    """`state` gives a report with every fact that holds. Those that were heard are left out."""

    def __init__(
        self, loop: Loop, state: Callable[[], Report], send: Callable[[Report], None]
    ) -> None:
        self._loop, self._state, self._send = loop, state, send
        self._table: Table | None = None
        self._first_said: dict[int, tuple[int, Fact]] = {}  # by the fact's identity
        self._last = Report(0, Serial())
        self._sent_at, self._gap = 0.0, LEAST_GAP
        self._is_due = False
        self._look()

    def follow(self, table: Table) -> None:
        members = len(table.roster.members) if table.roster else 0
        self._table, self._gap = table, min(max(GAP_A_MEMBER * members, LEAST_GAP), MOST_GAP)
        self.soon()

    def soon(self) -> None:
        if self._table and not self._is_due:
            self._is_due = True
            self._loop.later(max(self._sent_at + self._gap - time.monotonic(), 0), self._report)

    def _look(self) -> None:
        self.soon()
        self._loop.later(LOOK_SECONDS, self._look)

    def _report(self) -> None:
        assert self._table
        self._is_due = False
        table, state, now = self._table, self._state(), time.monotonic()
        number = self._last.number + 1
        self._note(state.facts, number)
        is_awaited = any(
            at == number and not isinstance(x, Added) for at, x in self._first_said.values()
        )
        is_same = replace(state, number=number - 1, facts=(), moves=self._last.moves) == self._last
        quiet = max(QUIET_SECONDS, QUIET_GAPS * self._gap)
        if is_same and not is_awaited and now < self._sent_at + quiet:
            return
        self._last, self._sent_at = replace(state, number=number, facts=()), now
        unheard = tuple(fact for at, fact in self._first_said.values() if at > table.heard)
        report = replace(self._last, facts=unheard)
        if not table.heard:
            report = replace(report, roster=table.roster, commit=table.commit)
        self._send(report)

    def _note(self, facts: Iterable[Fact], number: int) -> None:
        said = self._first_said
        self._first_said = {id(fact): said.get(id(fact)) or (number, fact) for fact in facts}
