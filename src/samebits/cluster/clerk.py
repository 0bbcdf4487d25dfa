"""An agent's store operations. The protocol asks for them as values, and the clerk does them.

A request may be repeated after a failure, even if it took effect. Requests of one lane never
overlap. Those of different lanes do, so a slow log can't hold up the lease.
"""

from contextlib import suppress
from typing import Any, ClassVar

import msgspec
from msgspec import Struct

from samebits.cluster.messages import Failure
from samebits.errors import SamebitsError
from samebits.store import RunLog, Shard, Store, sweep, write_manifest
from samebits.store.checkpoints import ShardLost
from samebits.store.entries import Entry, RunState

LEASES = "cluster/leases"


class Lease(Struct, frozen=True):
    """The lease is the file with the highest number. Taking or renewing it creates the next."""

    number: int
    holder: str = ""
    address: str = ""
    released: bool = False


class Request(Struct, frozen=True):
    lane: ClassVar[str] = "log"


class ReadLease(Request, frozen=True):
    """Answers with the lease."""

    lane = "lease"


class WriteLease(Request, frozen=True):
    """Answers with the lease afterwards, which is this one unless someone else was first."""

    lane = "lease"
    lease: Lease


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

    If the store has lost a shard, it answers with that failure instead.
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


class Reply(Struct, frozen=True):
    lane: str
    answer: Any = None
    failure: Failure | None = None


class Clerk:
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
        except ShardLost as error:
            return Reply(request.lane, Failure.of(error))
        except SamebitsError as error:
            if isinstance(request, Sweep):  # Files left over cost only space.
                return Reply(request.lane, str(error))
            return Reply(request.lane, failure=Failure.of(error))

    def _answer(self, request: Request) -> object:
        match request:
            case ReadLease():
                return self._read_lease()
            case WriteLease(lease):
                return self._write_lease(lease)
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
            case Sweep(state):
                sweep(self._store, state)
        return None

    def _numbers(self) -> list[int]:
        return sorted(int(name) for name in self._store.files(LEASES) if name.isdecimal())

    def _read_lease(self) -> Lease:
        while numbers := self._numbers():
            data = self._store.read(_lease_name(numbers[-1]))
            if data is None:  # Deleted since the listing, so there is a later one.
                continue
            with suppress(msgspec.DecodeError, UnicodeDecodeError):
                if (lease := msgspec.json.decode(data, type=Lease)).number == numbers[-1]:
                    return lease
            return Lease(numbers[-1], released=True)  # A damaged one holds nothing of value.
        return Lease(0, released=True)

    def _write_lease(self, lease: Lease) -> Lease:
        # Creating proves little: a host that slept may create a number that was deleted long ago.
        created = self._store.create(_lease_name(lease.number), [msgspec.json.encode(lease)])
        numbers = self._numbers() if created else []
        if numbers[-1:] != [lease.number]:
            return self._read_lease()
        for number in numbers[:-2]:  # Two stay, so that a listing made meanwhile finds one.
            self._store.delete(_lease_name(number))
        return lease


def _lease_name(number: int) -> str:
    return f"{LEASES}/{number:012d}"
