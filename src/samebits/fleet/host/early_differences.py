"""An owner sends each difference as soon as it is prepared, while other shards are still updated.

Hosts only keep the bytes, and apply them once a commit names their hash. One that lacks a
difference by then fetches it, so nothing here is ever sent again.
"""

from collections.abc import Callable, Iterable, Sequence
from functools import partial

from samebits.fleet.host.requests import Requests
from samebits.fleet.host.serving import Reply
from samebits.fleet.messages import Fact, Prepared, Roster
from samebits.fleet.transfers import Answer, EarlyDifference, FetchWeights, Weights
from samebits.store.backends.files import Buffer, as_bytes
from samebits.system.spool import Bytes


class EarlyDifferences:
    """`ask_owner` answers for this host's own shards, as it would to another host."""

    def __init__(
        self, requests: Requests, ask_owner: Callable[[FetchWeights, Reply], None]
    ) -> None:
        self._requests, self._ask_owner = requests, ask_owner
        self._hosts: Sequence[str] = ()
        self._prepared: dict[int, Prepared] = {}  # by shard, until its commit

    def follow(self, roster: Roster, facts: Iterable[Fact]) -> None:
        self._hosts = roster.judges  # Other members are still starting, and would seem cut off.
        before = self._prepared
        self._prepared = {fact.shard: fact for fact in facts if isinstance(fact, Prepared)}
        for shard, fact in self._prepared.items():
            (old, new), step = fact.hashes.weights, fact.id.step
            if fact != before.get(shard) and old != new:
                request = FetchWeights(shard, step + 2, step + 1, new)
                self._ask_owner(request, partial(self._send, fact))

    def _send(self, fact: Prepared, answer: Answer, buffers: Sequence[Buffer]) -> None:
        if not isinstance(answer, Weights) or answer.since is None:
            return
        parts = [as_bytes(each) for each in buffers]

        def payload() -> Sequence[Bytes] | None:
            return parts if self._prepared.get(fact.shard) == fact else None

        request, nbytes = EarlyDifference(fact.shard, *fact.hashes.weights), sum(map(len, parts))
        for host in self._hosts:
            self._requests.send(host, request, payload, nbytes, lambda *_: None)
