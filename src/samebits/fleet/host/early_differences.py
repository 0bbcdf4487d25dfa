"""An owner sends each difference as soon as it is prepared, while other shards are still updated.

The last owner is mostly a slow host, whose link would take longest to reach all others. So once
half of the owners are done, the rest goes down a tree, in which the quickest hosts pass it on.
Nothing here is sent again: a host that still lacks a difference once the table names it fetches it.
"""

import random
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from samebits.fleet.host.fetches import DIFFERENCE
from samebits.fleet.host.requests import Requests
from samebits.fleet.host.serving import Reply
from samebits.fleet.messages import Commit, Fact, Prepared, Roster
from samebits.fleet.shape import Shape
from samebits.fleet.transfers import Answer, Done, EarlyDifference, FetchWeights, HasSent, Weights
from samebits.runtime.weights import copy_bytes
from samebits.spec import Spec
from samebits.store.backends.files import Buffer, as_bytes
from samebits.system.loop import Loop
from samebits.system.spool import Bytes

BRANCHES = 4  # See journal/step-ahead.md.
TREE_SECONDS = 2.0  # after the first host of a branch has it, from when the others may fetch it


def keeps_early_differences(spec: Spec, shape: Shape, memory_bytes: int) -> bool:
    """Whether hosts of this shape have room for them, with so much memory for differences.

    With a delay and one copy, the spool holds the open steps' own, and steps are slow anyway.
    Without a delay every host waits for them, so they must not wait for a disk.
    """
    if spec.train.delay:
        return shape.copies > 1
    trainable = [info for info in spec.graph.parameters if info.trainable]
    return memory_bytes >= DIFFERENCE * copy_bytes(trainable)


@dataclass
class _Difference:
    """It is `coming` to some hosts, whose fetches wait. For the `queued`, none of it has left."""

    request: EarlyDifference
    parts: Sequence[Bytes]
    coming: dict[str, list[Reply]] = field(default_factory=dict)
    queued: dict[str, bool] = field(default_factory=dict)  # Other threads pop from it too.

    @property
    def nbytes(self) -> int:
        return sum(map(len, self.parts))


class EarlyDifferences:
    """`ask_owner` answers for this host's own shards, as it would to another host."""

    def __init__(
        self,
        loop: Loop,
        me: str,
        requests: Requests,
        ask_owner: Callable[[FetchWeights, Reply], None],
    ) -> None:
        self._loop, self._me, self._requests, self._ask_owner = loop, me, requests, ask_owner
        self._roster, self._step = Roster((), ()), 0  # which is being prepared
        self._prepared: dict[int, Prepared] = {}  # by shard, until its commit
        self._sending: dict[int, _Difference] = {}  # the latest of each shard, until all have it
        self._coding = 0  # differences
        self._done: dict[str, None] = {}  # the owners that have sent theirs, the quickest first

    def follow(self, roster: Roster, commit: Commit, facts: Iterable[Fact]) -> None:
        if self._step != commit.step + 1:
            self._step, self._done = commit.step + 1, {}
        self._roster, before = roster, self._prepared
        self._prepared = {fact.shard: fact for fact in facts if isinstance(fact, Prepared)}
        for shard, fact in self._prepared.items():
            if fact == before.get(shard) or not commit.open or fact.id != commit.open[0].id:
                continue
            *_, old, new = commit.open[0].weights[shard], *fact.hashes.weights
            if old != new:
                step = fact.id.step + len(fact.hashes.weights)  # which the commit will open
                send = partial(self._send, EarlyDifference(shard, old, new))
                self._coding += 1
                self._ask_owner(FetchWeights(shard, step, step - 1, new), send)

    def on_difference(self, sent: EarlyDifference, payload: Bytes) -> None:
        if sent.pass_on:
            self._send_down(self._begin(sent, [payload]), sent.pass_on)

    def on_has_sent(self, owner: str, said: HasSent) -> None:
        if said.step == self._step:
            self._done[owner] = None
            for each in self._sending.values() if self._quickest() else ():
                rest = [host for host in list(each.queued) if each.queued.pop(host, False)]
                self._send_down(each, self._quickest_first(rest))

    def puts_off(self, host: str, request: FetchWeights, reply: Reply) -> bool:
        """A fetch of what is on its way gets `Done` afterwards, so that nothing goes twice."""
        each = self._sending.get(request.shard)
        if each and each.request.new == request.hash and request.since and host in each.coming:
            each.coming[host].append(reply)
            return True
        return False

    def _quickest(self) -> list[str]:
        """Half of the owners, once so many are done."""
        half = max(len({each.host for each in self._roster.owners}) // 2, BRANCHES)
        return list(self._done)[:half] if len(self._done) >= half else []

    def _begin(self, request: EarlyDifference, parts: Sequence[Bytes]) -> _Difference:
        self._sending[request.shard] = new = _Difference(request, parts)
        return new

    def _send(self, request: EarlyDifference, answer: Answer, buffers: Sequence[Buffer]) -> None:
        self._coding -= 1
        if not isinstance(answer, Weights) or answer.since is None:
            return
        difference = self._begin(request, [as_bytes(each) for each in buffers])
        # Members that are no judges are still starting, and would seem cut off.
        others = [host for host in self._roster.judges if host != self._me]
        random.shuffle(others)  # Or one host would hear last from all.
        self._send_down(difference, [self._me])
        if self._quickest():
            self._send_down(difference, self._quickest_first(others))
        else:
            for host in others:
                self._queue(difference, host)

    def _queue(self, difference: _Difference, host: str) -> None:
        """For that host alone, unless a tree has taken it over by its turn."""
        has_begun = False

        def payload() -> Sequence[Bytes] | None:
            nonlocal has_begun
            has_begun = difference.queued.pop(host, False)
            return self._payload(difference) if has_begun else None

        def then(*_: object) -> None:
            if has_begun or difference.queued.pop(host, False):
                self._end(difference, [host])

        difference.coming[host], difference.queued[host] = [], True
        self._requests.send(host, difference.request, payload, difference.nbytes, then)

    def _send_down(self, difference: _Difference, hosts: Sequence[str]) -> None:
        """The first hosts get it from here, and the later ones from those."""

        def then(branch: Sequence[str], answer: Answer | None, _: Bytes) -> None:
            seconds = TREE_SECONDS if answer and len(branch) > 1 else 0
            self._loop.later(seconds, partial(self._end, difference, branch))

        for host in hosts:
            difference.coming.setdefault(host, [])
        for first in range(min(BRANCHES, len(hosts))):
            host, *others = branch = hosts[first::BRANCHES]
            request = replace(difference.request, pass_on=tuple(others))
            payload = partial(self._payload, difference)
            self._requests.send(host, request, payload, difference.nbytes, partial(then, branch))

    def _quickest_first(self, hosts: Iterable[str]) -> list[str]:
        quickest = set(self._quickest())
        return sorted(hosts, key=lambda host: (host not in quickest, random.random()))

    def _payload(self, difference: _Difference) -> Sequence[Bytes] | None:
        """For any thread. A slow link's queue must not grow from step to step."""
        is_latest = self._sending.get(difference.request.shard) is difference
        return difference.parts if is_latest else None

    def _end(self, difference: _Difference, hosts: Iterable[str]) -> None:
        for host in hosts:
            for reply in difference.coming.pop(host, ()):
                reply(Done(), ())
        if not difference.coming and self._payload(difference):
            del self._sending[difference.request.shard]
        self._say_if_done()

    def _say_if_done(self) -> None:
        """So a host with a slow link is none of the quickest, however early its update was."""
        if self._me in self._done or self._coding or any(x.queued for x in self._sending.values()):
            return
        ours = {at for at, each in enumerate(self._roster.owners) if each.host == self._me}
        if ours and ours <= self._prepared.keys():
            self._done[self._me] = None
            for host in self._roster.judges:
                self._requests.ask(host, HasSent(self._step), lambda *_: None)
