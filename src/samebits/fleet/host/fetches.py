"""Asks for shards' weights, a window at a time: of their owner, or else of any other host."""

import random
from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from samebits.fleet.host.requests import Requests, retry_seconds
from samebits.fleet.messages import Roster
from samebits.fleet.transfers import Answer, Done, FetchWeights, Weights
from samebits.system.loop import Callback, Loop
from samebits.system.spool import Bytes

WINDOW_BYTES = 256 << 20  # that are on their way, or wait for a thread
REFUND_SECONDS = 3.0  # after which a fetch without an answer holds up no other
# A late difference is also asked of other hosts, one after another, while at most this part of all
# hosts is late. If more are, this host's own link is the slow one.
FEW_LATE, RELAY_SECONDS = 0.25, 0.5
DIFFERENCE = 0.25  # of the whole rows' bytes, about

# The host, its answer and the payload, or None. Call the second once the payload has been used.
Then = Callable[[tuple[str, Weights, Bytes] | None, Callback], None]


class _Fetch(NamedTuple):
    request: FetchWeights
    nbytes: float
    then: Then


class Fetches:
    def __init__(self, loop: Loop, me: str, requests: Requests) -> None:
        self._loop, self._me, self._requests = loop, me, requests
        self._roster = Roster((), ())
        self._differences, self._wholes = deque[_Fetch](), deque[_Fetch]()
        self._bytes = 0.0
        self._refusals = Counter[int]()  # for each shard, in a row
        self._overdue = Counter[str]()  # the fetches that each host is late with

    def follow(self, roster: Roster) -> None:
        self._roster = roster

    def overdue(self) -> tuple[str, ...]:
        return tuple(sorted(+self._overdue))

    def fetch(self, request: FetchWeights, whole_bytes: int, then: Then) -> None:
        """Differences go first, or a joiner's first shards would be stale before its last came."""
        if request.since is None:
            self._wholes.append(_Fetch(request, whole_bytes, then))
        else:
            self._differences.append(_Fetch(request, DIFFERENCE * whole_bytes, then))
        self._send_more()

    def give_up_waiting(self) -> None:
        """Ends the fetches that are yet to be sent, whose steps may have closed."""
        waiting = [*self._differences, *self._wholes]
        self._differences, self._wholes = deque(), deque()
        for fetch in waiting:
            fetch.then(None, lambda: None)

    def _send_more(self) -> None:
        while self._bytes < WINDOW_BYTES and (waiting := self._differences or self._wholes):
            self._send(waiting.popleft())

    def _send(self, fetch: _Fetch) -> None:
        shard, host = fetch.request.shard, self._source(fetch.request)
        counted, is_answered, is_overdue = fetch.nbytes, False, False
        self._bytes += counted

        def refund() -> None:
            nonlocal counted
            self._bytes -= counted
            counted = 0
            self._send_more()

        def on_answer(answer: Answer | None, payload: Bytes) -> None:
            self._overdue[host] -= is_overdue
            take(host, answer, payload)

        def take(source: str, answer: Answer | None, payload: Bytes) -> None:
            nonlocal is_answered
            if is_answered:
                return
            is_answered = True
            if isinstance(answer, Weights):
                self._refusals.pop(shard, None)
                fetch.then((source, answer, payload), refund)
            elif isinstance(answer, Done):
                fetch.then(None, refund)
            else:
                self._refusals[shard] += 1
                wait = retry_seconds(self._refusals[shard], len(self._roster.members))
                self._loop.later(wait, lambda: fetch.then(None, refund))

        def on_time_out() -> None:
            nonlocal is_overdue
            if is_overdue := not is_answered:
                self._overdue[host] += 1
                refund()
                if fetch.request.since is not None:
                    self._relay(fetch.request, lambda: is_answered, take)

        self._loop.later(REFUND_SECONDS, on_time_out)
        self._requests.ask(host, fetch.request, on_answer, urgent=fetch.request.since is not None)

    def _relay(
        self,
        request: FetchWeights,
        is_answered: Callable[[], bool],
        take: Callable[[str, Answer, Bytes], None],
    ) -> None:
        """An owner sends a difference to every host, so a slow one would hold up all of them."""

        def again() -> None:
            self._loop.later(RELAY_SECONDS, partial(self._relay, request, is_answered, take))

        hosts = self._roster.judges  # Other members are still starting.
        others = [x for x in hosts if x != self._me and not self._overdue[x]]
        if is_answered():
            return
        if not others or len(hosts) - 1 - len(others) > FEW_LATE * len(hosts):
            again()
            return
        host = random.choice(others)

        def on_answer(answer: Answer | None, payload: Bytes) -> None:
            if isinstance(answer, Weights):
                take(host, answer, payload)
            else:
                again()

        self._requests.ask(host, request, on_answer)

    def _source(self, request: FetchWeights) -> str:
        """Every joiner asks each owner, so a slow one would hold them all up, and its own work."""
        owner, refusals = self._roster.owners[request.shard].host, self._refusals[request.shard]
        donor = self._roster.owners[request.shard].donor
        if donor and request.since is not None and not refusals:  # It may be alone in having it.
            return donor
        if request.since is None and self._overdue[owner] and not refusals:
            owning = {each.host for each in self._roster.owners} - {self._me, ""}
            return random.choice([x for x in sorted(owning) if not self._overdue[x]] or [owner])
        if owner and refusals % 2 == 0:
            return owner
        others = [x.name for x in self._roster.members if x.name not in (owner, self._me)]
        return random.choice(others or [owner or self._me])
