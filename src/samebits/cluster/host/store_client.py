"""Does the store operations that an agent's protocol asks for."""

import time
from collections.abc import Callable
from contextlib import suppress
from functools import cached_property
from typing import TypeVar

from msgspec.structs import replace

from samebits.cluster.protocol import requests
from samebits.cluster.protocol.messages import Failure
from samebits.cluster.protocol.requests import Reply, Request
from samebits.errors import Damaged, Full, SamebitsError, Unavailable
from samebits.results.times import Times
from samebits.sources import Sources
from samebits.spec import Spec
from samebits.store import Store
from samebits.store.checkpoints.commit import Incomplete, require_every_sum, write_manifest
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.checkpoints.folders import last_generation
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.scrub import Scrubber, ShardLost
from samebits.store.checkpoints.spares import find_spares, set_aside_for_rechecks
from samebits.store.evidence.children import Notes
from samebits.store.log.downtime import stores_date, times_at
from samebits.store.log.earlier_tries import results_to_repeat
from samebits.store.log.endings import still_damaged
from samebits.store.log.entries import Entry, Generation, RunState
from samebits.store.log.held_out import HeldOut, with_held_out
from samebits.store.log.lease import Lease, read_lease, write_lease
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.log.waiting import count_waiting

PROOFS = "cluster/proofs"

Hint = TypeVar("Hint")


def _unstamped(lease: Lease) -> Lease:
    """The protocol has no wall clock, and leaves these to onlookers."""
    return replace(lease, time=0.0, entries=0)


class StoreClient:
    """Does one agent's requests. `blocks` is how many a whole checkpoint has."""

    def __init__(
        self,
        store: Store,
        spec: bytes,
        sources: Sources,
        blocks: int | None = None,
        held_out: HeldOut | None = None,
    ) -> None:
        self._store = store
        self._spec = spec
        self._sources = sources
        self._blocks = blocks
        self._held_out = held_out
        self._scrubber = Scrubber(store)
        self._notes = Notes(store)
        self._log: RunLog

    @property
    def _known_entries(self) -> int:
        return self._log.state.entries if hasattr(self, "_log") else 0

    def perform(self, request: Request) -> Reply:
        try:
            return Reply(request.queue, self._answer(request))
        except (Incomplete, ShardLost) as error:
            return Reply(request.queue, Failure.of(error))
        except SamebitsError as error:
            if isinstance(request, requests.CollectGarbage):  # Files left over cost only space.
                return Reply(request.queue, str(error))
            return Reply(request.queue, failure=Failure.of(error), is_full=isinstance(error, Full))

    def _answer(self, request: Request) -> object:
        match request:
            case requests.ReadLease():
                return _unstamped(read_lease(self._store))
            case requests.WriteLease(lease):
                stamped = replace(lease, time=round(time.time(), 3), entries=self._known_entries)
                return _unstamped(write_lease(self._store, stamped))
            case requests.TouchStore():
                self._store.touch()
            case requests.WriteProof(name):
                self._store.create(f"{PROOFS}/{name}", [b"\n"])
            case requests.CountWaiting(name, number):
                return count_waiting(self._store, name, number)
            case requests.TakeProofs(names):
                found = self._store.each(self._take_proof, names)
                if not all(found):
                    self._require_own_log()
                return tuple(name for name, there in zip(names, found, strict=True) if there)
            case requests.ReadLog():
                self._log = RunLog(self._store)
                spec = self._log.spec() if self._log.state.start else self._spec
                return self._log.state, None if spec == self._spec else spec
            case requests.ReadDigests(after):
                records = results_to_repeat(self._log, after)
                return records, self._hint(
                    lambda: times_at(self._log, after, stores_date(self._store)), Times()
                )
            case requests.ReadPast():
                savers: tuple[str, ...] = self._hint(self._savers, ())
                return last_generation(self._store), savers
            case requests.ReadDamage(damaged):
                return still_damaged(self._log, self._decoded_spec, damaged)
            case requests.FindMended():
                return set_aside_for_rechecks(self._log)
            case requests.FindSpares(before):
                return find_spares(self._log, before)
            case requests.StartRun():
                return self._log.state if self._log.start(self._spec, self._sources) else None
            case requests.Append(slot, entry):
                return self._append(entry) if self._log.state.entries == slot else None
            case requests.LookAhead(slot):
                return self._look_ahead() if self._log.state.entries == slot else None
            case requests.WriteManifest(manifest, checks_chain):
                if manifest.chain and manifest.is_by_checksum:
                    require_every_sum(self._decoded_spec, manifest)
                description = self._log.self_description()
                return write_manifest(
                    self._store, manifest, self._blocks, description, self._scrubber, checks_chain
                )
            case requests.CheckAhead(chain):
                self._scrubber.require_chain(chain)
            case requests.CheckChain(increment):
                try:
                    self._scrubber.require_files(read_manifest(self._store, increment))
                except Damaged as error:
                    return Failure.of(error)
            case requests.ChooseLayout(choose):
                return choose()
            case requests.CollectGarbage(state, retired):
                self._notes.update(state)
                collect_garbage(self._store, state, retired)
        return None

    @cached_property
    def _decoded_spec(self) -> Spec:
        return Spec.decode(self._spec)

    def _append(self, entry: Entry) -> RunState | requests.Overtaken | None:
        """Appends an entry, and returns the log's state. None means that it is fenced.

        It moves on by one entry at most, and last of all, so it can be repeated if it fails.
        """
        log, head = self._log, self._log.head
        if isinstance(entry, Generation):
            entry = with_held_out(self._store, entry, self._held_out)
        if log.append(entry):
            return log.state
        return requests.Overtaken(log.state) if log.pass_harmless(head) else None

    def _look_ahead(self) -> requests.Overtaken | None:
        log = self._log
        if self._store.size(entry_name(log.state.entries)) is None:
            return None
        return requests.Overtaken(log.state) if log.pass_harmless(log.head) else None

    def _hint(self, read: Callable[[], Hint], otherwise: Hint) -> Hint:
        """What `read` finds in old entries, unless it fails again just after the newest was read.

        A bucket answers for a rotten entry as in an outage, and would be asked for ever.
        """
        with suppress(Unavailable):
            return read()
        next(self._log.newest_first(), None)
        with suppress(Unavailable):
            return read()
        return otherwise

    def _savers(self) -> tuple[str, ...]:
        """The hosts of the generation that made the last checkpoint."""
        state = self._log.state
        if state.latest and state.current and state.current.fleet:  # It saves at every step.
            return tuple(host.name for host in state.current.hosts)
        with suppress(Damaged):  # No start should fail for an old entry.
            for record in self._log.generations() if state.latest else ():
                began = record.entry
                if (
                    isinstance(began, Generation)
                    and state.latest
                    and began.number <= state.latest.generation
                ):
                    return tuple(host.name for host in began.hosts)
        return ()

    def _require_own_log(self) -> None:
        """A file that is missing says nothing of its writer, while this host's mount is away."""

        def look() -> None:
            if self._store.backend.size(name) is None:
                raise OSError("The run's folder was restored, deleted or unmounted")

        if entries := self._log.state.entries:
            name = entry_name(entries - 1)
            self._store.retry("read", name, look)

    def _take_proof(self, name: str) -> bool:
        if there := self._store.read(f"{PROOFS}/{name}") is not None:
            self._store.delete(f"{PROOFS}/{name}")
        return there
