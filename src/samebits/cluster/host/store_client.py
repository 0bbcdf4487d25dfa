"""An agent's store operations. The protocol asks for them as values, and the clerk does them.

A request may be repeated after a failure, even if it took effect. Requests of one lane never
overlap. Those of different lanes do, so a slow log can't hold up the lease.
"""

from collections.abc import Callable
from typing import Any, ClassVar

from msgspec import Struct

from samebits.cluster.protocol.lease import Lease, read_lease, write_lease
from samebits.cluster.protocol.messages import Failure
from samebits.errors import SamebitsError
from samebits.store import RunLog, Shard, Store, sweep, write_manifest
from samebits.store.checkpoints import Incomplete, ShardLost
from samebits.store.entries import Entry, RunState

PROOFS = "cluster/proofs"


class Request(Struct, frozen=True):
    lane: ClassVar[str] = "log"


class ReadLease(Request, frozen=True):
    """Answers with the lease."""

    lane = "lease"


class WriteLease(Request, frozen=True):
    """Answers with the lease afterwards, which is this one unless someone else was first."""

    lane = "lease"
    lease: Lease


class WriteProof(Request, frozen=True):
    """Creates the file that a leader asked for, to show that this host shares its store."""

    lane = "lease"
    name: str


class TakeProofs(Request, frozen=True):
    """Answers with those of these files that exist, and deletes them."""

    names: tuple[str, ...]


class ReadLog(Request, frozen=True):
    """Answers with the log's state, and the run's spec if it is not ours."""


class ReadDigests(Request, frozen=True):
    """Answers with the logged digests of the steps after this one, by step."""

    step: int


class StartRun(Request, frozen=True):
    """Answers with the log's state, or None if another host started the run first."""


class Append(Request, frozen=True):
    """Answers with the log's state, or None if `slot` was taken. That is the fence."""

    slot: int
    entry: Entry


class WriteManifest(Request, frozen=True):
    """Answers with the checkpoint, which counts for nothing until it is in the log.

    If a shard is lost or the shards don't fit together, it answers with that failure instead.
    """

    spec: str
    step: int
    generation: int
    digest: str
    shards: tuple[Shard, ...]


class Sweep(Request, frozen=True):
    """Deletes what `state` shows to be garbage. Answers with what went wrong, if anything."""

    lane = "sweep"
    state: RunState


class ChooseLayout(Request, frozen=True):
    """Answers with what `choose` returns. It can take seconds, which heartbeats can't wait for."""

    lane = "layout"
    choose: Callable[[], object]


class Reply(Struct, frozen=True):
    lane: str
    answer: Any = None
    failure: Failure | None = None


class StoreClient:
    """Does one agent's requests. `blocks` is how many a whole checkpoint has."""

    def __init__(
        self, store: Store, spec: bytes, sources: dict[str, Any], blocks: int | None = None
    ) -> None:
        self._store = store
        self._spec = spec
        self._sources = sources
        self._blocks = blocks
        self._log: RunLog

    def perform(self, request: Request) -> Reply:
        try:
            return Reply(request.lane, self._answer(request))
        except (Incomplete, ShardLost) as error:
            return Reply(request.lane, Failure.of(error))
        except SamebitsError as error:
            if isinstance(request, Sweep):  # Files left over cost only space.
                return Reply(request.lane, str(error))
            return Reply(request.lane, failure=Failure.of(error))

    def _answer(self, request: Request) -> object:
        match request:
            case ReadLease():
                return read_lease(self._store)
            case WriteLease(lease):
                return write_lease(self._store, lease)
            case WriteProof(name):
                self._store.create(f"{PROOFS}/{name}", [b"\n"])
            case TakeProofs(names):
                found = self._store.each(self._take_proof, names)
                return tuple(name for name, there in zip(names, found, strict=True) if there)
            case ReadLog():
                self._log = RunLog(self._store)
                spec = self._log.spec() if self._log.state.start else self._spec
                return self._log.state, None if spec == self._spec else spec
            case ReadDigests(after):
                return {step: r.digest for step, r in self._log.steps_after(after).items()}
            case StartRun():
                return self._log.state if self._log.start(self._spec, self._sources) else None
            case Append(slot, entry):
                won = self._log.state.entries == slot and self._log.append(entry)
                return self._log.state if won else None
            case WriteManifest(spec_hash, step, generation, digest, shards):
                return write_manifest(
                    self._store, spec_hash, step, generation, digest, shards, self._blocks
                )
            case ChooseLayout(choose):
                return choose()
            case Sweep(state):
                sweep(self._store, state)
        return None

    def _take_proof(self, name: str) -> bool:
        if there := self._store.read(f"{PROOFS}/{name}") is not None:
            self._store.delete(f"{PROOFS}/{name}")
        return there
