"""An owner sends each difference as soon as it is prepared, while other shards are still updated.

No pass reads them until the table names their hash. A host that lacks a difference by then fetches
it, so nothing here is sent after that, or ever sent again.
"""

from collections.abc import Callable, Iterable, Sequence
from functools import partial

from samebits.fleet.host.fetches import DIFFERENCE
from samebits.fleet.host.requests import Requests
from samebits.fleet.host.serving import Reply
from samebits.fleet.messages import Commit, Fact, Prepared, Roster
from samebits.fleet.shape import Shape
from samebits.fleet.transfers import Answer, EarlyDifference, FetchWeights, Weights
from samebits.runtime.weights import copy_bytes
from samebits.spec import Spec
from samebits.store.backends.files import Buffer, as_bytes
from samebits.system.spool import Bytes


def keeps_early_differences(spec: Spec, shape: Shape, memory_bytes: int) -> bool:
    """Whether hosts of this shape have room for them, with so much memory for differences.

    With a delay and one copy, the spool holds the open steps' own, and steps are slow anyway.
    Without a delay every host waits for them, so they must not wait for a disk.
    """
    if spec.train.delay:
        return shape.copies > 1
    trainable = [info for info in spec.graph.parameters if info.trainable]
    return memory_bytes >= DIFFERENCE * copy_bytes(trainable)


class EarlyDifferences:
    """`ask_owner` answers for this host's own shards, as it would to another host."""

    def __init__(
        self, requests: Requests, ask_owner: Callable[[FetchWeights, Reply], None]
    ) -> None:
        self._requests, self._ask_owner = requests, ask_owner
        self._hosts: Sequence[str] = ()
        self._prepared: dict[int, Prepared] = {}  # by shard, until the table names its hash

    def follow(self, roster: Roster, commit: Commit, facts: Iterable[Fact]) -> None:
        self._hosts = roster.judges  # Other members are still starting, and would seem cut off.
        before = self._prepared
        facts = () if commit.ahead else facts
        self._prepared = {fact.shard: fact for fact in facts if isinstance(fact, Prepared)}
        for shard, fact in self._prepared.items():
            if fact == before.get(shard) or not commit.open or fact.id != commit.open[0].id:
                continue
            *_, old, new = commit.open[0].weights[shard], *fact.hashes.weights
            if old != new:
                step = fact.id.step + len(fact.hashes.weights)  # which the commit will open
                send = partial(self._send, fact, EarlyDifference(shard, old, new))
                self._ask_owner(FetchWeights(shard, step, step - 1, new), send)

    def _send(
        self, fact: Prepared, request: EarlyDifference, answer: Answer, buffers: Sequence[Buffer]
    ) -> None:
        if not isinstance(answer, Weights) or answer.since is None:
            return
        parts = [as_bytes(each) for each in buffers]

        def payload() -> Sequence[Bytes] | None:
            return parts if self._prepared.get(fact.shard) == fact else None

        nbytes = sum(map(len, parts))
        for host in self._hosts:
            self._requests.send(host, request, payload, nbytes, lambda *_: None)
