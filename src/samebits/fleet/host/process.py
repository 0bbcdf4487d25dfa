"""The host process: it passes the leader's table and other hosts' requests to its parts."""

import gc
import socket
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from samebits.config import Cluster, Evaluation
from samebits.fleet.checks.host import HostChecks
from samebits.fleet.checks.judging import Judge
from samebits.fleet.compute.memory import ComputeMemory
from samebits.fleet.compute.replicas import Replicas
from samebits.fleet.host.disk_shares import DiskShares
from samebits.fleet.host.early_differences import EarlyDifferences, keeps_early_differences
from samebits.fleet.host.fetches import Fetches
from samebits.fleet.host.files import Uploading
from samebits.fleet.host.outbox import Outbox
from samebits.fleet.host.owner import Owner
from samebits.fleet.host.passes import Passes
from samebits.fleet.host.reports import Reports
from samebits.fleet.host.requests import Requests, decode_request, encode
from samebits.fleet.host.threads import Threads
from samebits.fleet.host.weights import Reply, WorkingCopies
from samebits.fleet.messages import Differed, Report, Serial, Table
from samebits.fleet.transfers import Answer, Done, EarlyDifference, FetchWeights, HasSent, Later
from samebits.job import Job
from samebits.optim.state_shards import shards_of
from samebits.results.spot_checks import Turns
from samebits.store.backends.files import Buffer, Store
from samebits.system import machine, recycling
from samebits.system.loop import Callback, Loop
from samebits.system.spool import Spool
from samebits.transport import peers
from samebits.transport.addresses import Address
from samebits.transport.key_pairs import KeyPair

DIFFERENCES_IN_MEMORY = 0.25  # of the shape's `spool_bytes`
MOST_RECYCLED = 8 << 30  # of freed pages. A commit frees about half of what the shape allows.

# A step's objects grow with its shards, and so would the number of full garbage collections.
# So each of those waits for one partial collection for every so many shards.
SHARDS_A_COLLECTION = 64


class Identity(NamedTuple):
    """How a host proves its `name` to the other hosts of its `fleet`."""

    name: str
    fleet: int
    secret: bytes
    pair: KeyPair
    listener: socket.socket


class HostProcess:
    """For the `loop`'s thread. `note_move` is called whenever passes or weights get on.

    `spot_checks` has their budget, and the log's turns so far.
    """

    def __init__(
        self,
        loop: Loop,
        job: Job,
        store: Store,
        me: Identity,
        memory: ComputeMemory,
        evaluation: Evaluation,
        cluster: Cluster,
        spot_checks: tuple[float, Turns],
        send: Callable[[Report | Differed], None],
        note_move: Callback,
        uploading: Uploading,
    ) -> None:
        shape, shards = memory.shape, shards_of(job.spec)
        cores = shape.ranks * shape.threads
        recycling.keep(min((shape.owner_bytes + shape.spool_bytes) // 2, MOST_RECYCLED))
        young, middle, old = gc.get_threshold()
        gc.set_threshold(young, middle, max(old, len(shards) // SHARDS_A_COLLECTION))
        self._loop, self._me, self._note_move = loop, me.name, note_move
        self._table = Table(Serial(), 0)
        self._moves, self._is_advancing = 0, False
        self._shape = shape
        self._reports = Reports(loop, self._state, send)
        self._peers = peers.Peers(
            loop,
            me.listener,
            me.name,
            me.secret,
            me.pair,
            me.fleet,
            cluster.timeout,
            self._on_request,
        )
        requests = Requests(self._peers)
        self._checks = checks = HostChecks(
            loop,
            job.spec,
            shape,
            me.name,
            self._peers,
            *spot_checks,
            self._reports.soon,
            send,
            loop.throw,
        )
        self._replicas = replicas = Replicas(loop, memory, loop.throw)
        self._owner = Owner(
            loop,
            job,
            store,
            me.name,
            self._peers,
            shape.owner_bytes,
            machine.core_count(),  # A commit waits for Muon, even if passes can't use every core.
            evaluation,
            self._reports.soon,
            loop.throw,
            checks.enter,
            replicas.pause,
            uploading,
        )
        for_differences = int(DIFFERENCES_IN_MEMORY * shape.spool_bytes)
        for_frames = shape.spool_bytes - for_differences
        self._differences = Spool(for_differences, 0)
        self._fetches = Fetches(loop, me.name, requests)
        self._copies = WorkingCopies(
            shards,
            memory.copies,
            self._fetches,
            self._differences,
            Threads(loop, "weights", cores),
            self._changed,
        )
        has_room = keeps_early_differences(job.spec, shape, for_differences)
        early = EarlyDifferences(loop, me.name, requests, self._ask_owner)
        self._early = early if has_room else None
        disk = Threads(loop, "spool", 1)
        self._outbox = Outbox(loop, requests, for_frames, Spool(0, 0), disk, self._changed)
        users = self._owner.memory, self._differences, self._outbox
        self._disk = DiskShares(loop, job.spec, shape, me.name, *users)
        self._passes = Passes(
            shards,
            replicas,
            self._copies,
            self._outbox,
            checks,
            cluster.watchdog,
            self._reports.soon,
        )

    def follow(self, table: Table) -> None:
        if table.serial < self._table.serial:
            return
        before, self._table = self._table, table.after(self._table)
        roster, commit = self._table.roster, self._table.commit
        if roster and roster != before.roster:
            self._peers.set_members(
                {x.name: (Address.parse(x.address), x.key) for x in roster.members}
            )
            self._fetches.follow(roster)
            self._outbox.follow(roster.owners)
        if roster and (roster is not before.roster or table.saves is not None):
            self._disk.follow(roster, is_saving=bool(self._table.saves))
        if roster and commit:
            self._checks.follow(self._table)
            self._owner.follow(self._table)
            computed = commit.open[0] if commit.is_computed and not commit.ahead else None
            self._copies.follow(commit.to_compute, computed)
            self._passes.follow(commit, self._table.claims, table.wanted_step)
        self._replicas.keep_going(bool(self._table.has_leaves_left))
        if table.is_leaving:
            self._passes.cut_short()
        self._reports.follow(self._table)

    def _state(self) -> Report:
        self._passes.note_moves(self._replicas.moving())
        self._passes.require_progress()
        moves = self._passes.moves + self._copies.moves + self._owner.moves
        if moves != self._moves:
            self._moves = moves
            self._note_move()
        facts = tuple(self._owner.facts())
        if self._early and self._table.roster and self._table.commit:
            self._early.follow(self._table.roster, self._table.commit, facts)
        return Report(
            0,
            self._table.serial,
            facts,
            self._passes.leaves(),
            self._passes.room(),
            self._copies.ready(),
            self._peers.stalled(),
            self._owner.moves,
            checked=self._checks.checked(),
            capacity=self._shape.capacity,
            sums=self._shape.replicas * self._shape.has_sum,
            replicas=self._shape.replicas,
            overdue=self._fetches.overdue(),
        )

    def _changed(self) -> None:
        """The parts call it in the midst of their work, so the passes hear of it afterwards."""

        def advance() -> None:
            self._is_advancing = False
            self._passes.advance()
            self._reports.soon()

        if not self._is_advancing:
            self._is_advancing = True
            self._loop.soon(advance)

    def _on_request(
        self, host: str, header: bytes, payload: memoryview, answer: peers.Answer
    ) -> None:
        def reply(message: Answer, buffers: Sequence[Buffer]) -> None:
            answer(encode(message), buffers)

        request = decode_request(header)
        if isinstance(request, Judge):
            self._checks.on_request(request, payload, answer)
        elif isinstance(request, EarlyDifference):
            if self._early:
                self._early.on_difference(request, payload)
            self._copies.keep(request, payload, host, partial(reply, Done(), ()))
        elif isinstance(request, HasSent):
            if self._early:
                self._early.on_has_sent(host, request)
            reply(Done(), ())
        elif isinstance(request, FetchWeights):
            if not (self._early and self._early.puts_off(host, request, reply)):
                self._give_weights(host, request, reply)
        else:
            self._owner.on_request(host, request, payload, reply)

    def _ask_owner(self, request: FetchWeights, reply: Reply) -> None:
        self._owner.on_request(self._me, request, memoryview(b""), reply)

    def _give_weights(self, host: str, request: FetchWeights, reply: Reply) -> None:
        """What this host lacks as an owner, its working copies may have."""

        def on_answer(message: Answer, buffers: Sequence[Buffer]) -> None:
            if not (isinstance(message, Later) and self._copies.serve(request, reply)):
                reply(message, buffers)

        self._owner.on_request(host, request, memoryview(b""), on_answer)
