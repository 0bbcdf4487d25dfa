"""When a host reports, and which facts the leader has yet to hear."""

import time
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from samebits.fleet.messages import MOST_UNHEARD, Added, Fact, Report, Serial, Table
from samebits.system.loop import Loop

# Between reports: so much for each member, so that the leader gets a thousand a second at most.
GAP_A_MEMBER, LEAST_GAP, MOST_GAP = 0.001, 0.02, 0.25
LOOK_SECONDS = 0.1  # for news that only time makes
# For what no step waits for: a total's leaves, `moves`, or nothing new.
QUIET_SECONDS, QUIET_GAPS = 0.3, 3
FIRST_WAIT, MOST_WAIT = 1.0, 8.0  # for an answer to a long report, which may have been lost


class Reports:
    """`state` gives a report with every fact that holds. Those that were heard are left out.

    Once too much is on its way, no report follows until the leader has heard it. Otherwise a late
    leader would get more copies of each fact, and be later still.
    """

    def __init__(
        self, loop: Loop, state: Callable[[], Report], send: Callable[[Report], None]
    ) -> None:
        self._loop, self._state, self._send = loop, state, send
        self._table: Table | None = None
        self._first_said: dict[int, tuple[int, Fact]] = {}  # by the fact's identity
        self._last = Report(0, Serial())
        self._sent_at, self._gap = 0.0, LEAST_GAP
        self._is_due = False
        self._unheard: dict[int, int] = {}  # the lengths of the reports on their way, by number
        self._wait = FIRST_WAIT
        self._look()

    def follow(self, table: Table) -> None:
        members = len(table.roster.members) if table.roster else 0
        last = self._table or table
        if table.serial.generation != last.serial.generation or table.heard < last.heard:
            self._unheard = {}  # This leader knows nothing of them.
        self._unheard = {at: length for at, length in self._unheard.items() if at > table.heard}
        if not self._unheard:
            self._wait = FIRST_WAIT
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
        now = time.monotonic()
        is_full = sum(self._unheard.values()) >= MOST_UNHEARD
        if is_full and now < self._sent_at + self._wait:
            return
        table, state = self._table, self._state()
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
        if is_full:
            self._wait = min(2 * self._wait, MOST_WAIT)
        self._unheard[number] = report.length
        self._send(report)

    def _note(self, facts: Iterable[Fact], number: int) -> None:
        said = self._first_said
        self._first_said = {id(fact): said.get(id(fact)) or (number, fact) for fact in facts}
