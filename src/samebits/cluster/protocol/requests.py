"""The store operations that the protocol asks for as values. The host's store client does them.

A request may be repeated after a failure, even if it took effect. Requests of one queue never
overlap. Those of different queues do, so a slow log can't hold up the lease.
"""

from collections.abc import Callable
from typing import Any, ClassVar

from msgspec import Struct

from samebits.cluster.protocol.messages import Failure
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.log.entries import Entry, RunState
from samebits.store.log.lease import Lease
from samebits.store.log.parts import Checkpoint


class Request(Struct, frozen=True):
    queue: ClassVar[str] = "log"


class ReadLease(Request, frozen=True):
    """Answers with the lease."""

    queue = "lease"


class WriteLease(Request, frozen=True):
    """Answers with the lease afterwards, which is this one unless someone else was first."""

    queue = "lease"
    lease: Lease


class TouchStore(Request, frozen=True):
    """Overwrites one of a few files that mean nothing, to learn whether the store takes writes."""

    queue = "lease"


class WriteProof(Request, frozen=True):
    """Creates the file that a leader asked for, to show that this host shares its store."""

    queue = "lease"
    name: str


class CountWaiting(Request, frozen=True):
    """Notes that this host waits for an older release's job, whose lease has that `number`.

    It answers with how many hosts have lately done so.
    """

    queue = "lease"
    name: str
    number: int


class TakeProofs(Request, frozen=True):
    """Answers with those of these files that exist, and deletes them."""

    names: tuple[str, ...]


class ReadLog(Request, frozen=True):
    """Answers with the log's state, and the run's spec if it is not ours."""


class ReadDigests(Request, frozen=True):
    """Answers with the logged records of the steps after this one, and the run's times."""

    step: int


class ReadPast(Request, frozen=True):
    """Answers with the highest generation that has a folder, and the last checkpoint's hosts."""


class ReadDamage(Request, frozen=True):
    """Answers with those of these checkpoints that the log keeps, and that are still damaged."""

    damaged: dict[Checkpoint, str]


class FindMended(Request, frozen=True):
    """Answers with the checkpoints that were set aside, and that a recheck could start from."""


class FindSpares(Request, frozen=True):
    """Answers with the `Spares` of the log as it was last read, `before` this step."""

    before: int


class StartRun(Request, frozen=True):
    """Answers with the log's state, or None if another host started the run first."""


class Append(Request, frozen=True):
    """Answers with the log's state, or with `Overtaken`, or None if a fence has taken `slot`."""

    slot: int
    entry: Entry


class LookAhead(Request, frozen=True):
    """Answers with `Overtaken` if an entry that is no fence has taken `slot`, or else with None."""

    slot: int


class Overtaken(Struct, frozen=True):
    """Nothing was appended, since an entry that is no fence took the slot. `state` includes it."""

    state: RunState


class WriteManifest(Request, frozen=True):
    """Answers with the checkpoint, which counts for nothing until it is in the log.

    If a shard is lost or the shards don't fit together, it answers with that failure instead.
    """

    manifest: Manifest
    checks_chain: bool = True


class CheckAhead(Request, frozen=True):
    """Checks the chain on which an increment is about to be built. Answers with any failure."""

    chain: tuple[Checkpoint, ...]


class CheckChain(Request, frozen=True):
    """Checks a committed increment's files as its commit did. Answers with the failure, if any."""

    increment: Checkpoint


class CollectGarbage(Request, frozen=True):
    """Calls `collect_garbage`. Answers with what went wrong, if anything."""

    queue = "garbage"
    state: RunState
    retired: frozenset[str] | None = None


class ChooseLayout(Request, frozen=True):
    """Answers with what `choose` returns. It can take seconds, which heartbeats can't wait for."""

    queue = "layout"
    choose: Callable[[], object]


class Reply(Struct, frozen=True):
    queue: str
    answer: Any = None
    failure: Failure | None = None
    is_full: bool = False  # whether the failure is a lack of space
