"""A host's shards. It follows the leader's table, and answers other hosts' requests for them."""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import nullcontext
from functools import partial

import msgspec

from samebits.config import Evaluation
from samebits.fleet import messages as m
from samebits.fleet import transfers as t
from samebits.fleet.host.acquire import Chain, Rebuilder
from samebits.fleet.host.files import FileWriter, Uploading
from samebits.fleet.host.memory import CODED_TOTALS, Memory
from samebits.fleet.host.owned import OwnedShard, Shared
from samebits.fleet.host.requests import Requests
from samebits.fleet.host.saved_totals import SavedTotals
from samebits.fleet.host.serving import Reply
from samebits.fleet.host.update import Updater, lanes_for
from samebits.fleet.host.workers import Workers
from samebits.job import Job
from samebits.optim.state_shards import shards_of
from samebits.results.spot_checks import Phase
from samebits.store.backends.files import Store
from samebits.store.checkpoints.snapshot import FEWER_BESIDE_COMMITS, shards_at_once
from samebits.store.log.loading import reads_at_once
from samebits.system.loop import Loop
from samebits.system.spool import Bytes
from samebits.transport.peers import Peers

ASK_AGAIN_SECONDS = 0.05  # of a donor whose table is older
_decode_answer = msgspec.msgpack.Decoder(t.Answer).decode


class Owner:
    """For the `loop`'s thread. It calls `changed` when `facts` has news, and `fail` on any error.

    Its work has so many `threads`. States that don't fit in `memory_bytes` live in files.
    """

    def __init__(
        self,
        loop: Loop,
        job: Job,
        store: Store,
        me: str,
        peers: Peers,
        memory_bytes: int,
        threads: int,
        evaluation: Evaluation,
        changed: Callable[[], None],
        fail: Callable[[BaseException], None],
        enter: Callable[[Phase], None] = lambda phase: None,
        pause_passes: Callable[[bool], None] = lambda is_paused: None,
        uploading: Uploading = nullcontext,
    ) -> None:
        self._loop, self._me, self._peers, self._threads = loop, me, peers, threads
        self._shards = shards_of(job.spec)
        self._store, self._new_chain = store, partial(Chain, job, store)
        self._reads_at_once = 0
        self._workers = workers = Workers(loop, threads, fail, enter)
        workers.matrices.limit, for_lanes = lanes_for(job.spec, threads, memory_bytes)
        if for_lanes:  # Their tiles can use every core, but beside the passes they get only half.
            workers.cores.on_busy = pause_passes
        self.memory = memory = Memory(memory_bytes - for_lanes, job.spec.open_steps)
        updater = Updater(workers, memory)
        self._shared = Shared(
            job.spec,
            evaluation,
            workers,
            memory,
            updater,
            Rebuilder(job, store, workers, updater, memory),
            FileWriter(job, store, workers, uploading),
            SavedTotals(store),
            changed,
            fail,
            self._new_chain(()),
            m.Commit(0, ()),
            decided=None,
            unsaved={},
            generation=0,
            hosts=0,
        )
        self._held: dict[int, OwnedShard] = {}
        self._owners: Sequence[m.Ownership] = ()
        self._followed: object = None

    @property
    def moves(self) -> int:
        """For `Report.moves`."""
        return self._workers.moves

    def follow(self, table: m.Table) -> None:
        """`table` has all its parts."""
        shared, roster, commit = self._shared, table.roster, table.commit
        parts = table.serial.generation, roster, commit, table.decided, table.saves
        if parts == self._followed or not (roster and commit):
            return
        self._followed, self._owners = parts, roster.owners
        if commit.chain != shared.chain.parts:
            shared.chain = self._new_chain(commit.chain)
        shared.commit, shared.decided = commit, table.decided
        shared.digest_only = table.digest_only
        shared.is_suspect = any(x.is_suspect for x in roster.members if x.name == self._me)
        shared.unsaved = {save.step: frozenset(save.missing) for save in table.saves or ()}
        if any(save.waits for save in table.saves or ()):
            self._workers.may_save.clear()
        else:
            self._workers.may_save.set()
        shared.generation, shared.hosts = table.serial.generation, len(roster.members)
        if (reads := reads_at_once(max(shared.hosts, 1))) != self._reads_at_once:
            self._reads_at_once, self._store.read_slots = reads, threading.Semaphore(reads)
        uploads = shards_at_once(max(len(roster.members), 1) * FEWER_BESIDE_COMMITS)
        self._workers.saves.limit = min(uploads, self._threads)
        ours = (x for x in self._shards if roster.owners[x.number].host == self._me)
        shared.memory.owns = sum(shard.size for shard in ours if shard.uses)
        # The largest go first, so that no core is left with one at the end.
        for shard in sorted(self._shards, key=lambda each: -each.size):
            self._follow_shard(shard.number, roster.owners[shard.number])

    def facts(self) -> list[m.Fact]:
        return [fact for held in self._held.values() for fact in held.facts]

    def on_request(
        self, host: str, request: t.OfAShard, payload: memoryview, answer: Reply
    ) -> None:
        number = request.frame.shard if isinstance(request, t.Deliver) else request.shard
        held, committed = self._held.get(number), self._shared.commit.step
        match request:
            case t.Deliver(frame=t.Frame(id=id)) if id.step <= committed:
                answer(t.Done(), ())
            case t.Deliver(tenure) if held and held.takes_frames(tenure):
                held.deliver(host, request, payload, answer)
            case t.Offer(id=id) if id.step <= committed:
                answer(t.Lacking(()), ())
            case t.Offer(tenure) if held and held.takes_frames(tenure):
                answer(held.lacking(request), ())
            case t.GivingUp() if held:
                held.on_giving_up(request)
                answer(t.Done(), ())
            case t.FetchWeights() if held:
                held.serve_weights(request, answer)
            case t.FetchShard(_, tenure) if self._has_heard_of(number, tenure):
                if held:
                    held.hand_over(answer)
                else:
                    answer(t.Done(), ())
            case t.FetchState() if held:
                held.serve_state(request, answer)
            case _:
                answer(t.Later(), ())

    def close(self) -> None:
        for held in self._held.values():
            held.tenure = None
        self._workers.close()

    def _has_heard_of(self, number: int, tenure: m.Serial) -> bool:
        return number in range(len(self._owners)) and self._owners[number].tenure >= tenure

    def _follow_shard(self, number: int, owner: m.Ownership) -> None:
        if owner.host == self._me and number not in self._held:
            self._held[number] = OwnedShard(self._shards[number], self._shared)
        if not (held := self._held.get(number)):
            return
        donor = "" if owner.donor == self._me else owner.donor
        if owner.host != self._me:
            held.tenure, held.awaits = None, ""
            if owner.donor != self._me:
                del self._held[number]
        elif held.tenure != owner.tenure:
            held.tenure, held.awaits, held.handed = owner.tenure, donor, {}
            self._ask_donor(held, owner.tenure)
        elif not donor:
            held.awaits = ""
        held.advance()

    def _ask_donor(self, held: OwnedShard, tenure: m.Serial) -> None:
        """If it has nothing or can't be reached, the store has the state."""

        def is_awaited() -> bool:
            return bool(held.awaits) and held.tenure == tenure

        def give_up() -> None:
            if is_awaited():
                held.awaits = ""
                held.advance()

        def on_answer(header: bytes, payload: memoryview) -> None:
            match _decode_answer(header):
                case t.HandedShard() as handed if is_awaited():
                    held.take_over(handed, payload, partial(self._fetch_state, held.awaits))
                case t.Later():
                    self._loop.later(ASK_AGAIN_SECONDS, partial(self._ask_donor, held, tenure))
                case _:
                    give_up()

        if is_awaited():
            request = msgspec.msgpack.encode(t.FetchShard(held.shard.number, tenure))
            nbytes = CODED_TOTALS * held.shard.size
            self._peers.request(held.awaits, request, tuple, nbytes, on_answer, give_up)

    def _fetch_state(self, donor: str, request: t.FetchState) -> Future[Bytes]:
        """For any thread. It takes turns with the next commit's frames, which go the other way."""
        piece, nbytes = Future[Bytes](), request.stop - request.start
        send = partial(Requests(self._peers).send, rank=self._shared.commit.step + 1)
        self._loop.soon(
            lambda: send(donor, request, list, nbytes, lambda _, x: piece.set_result(x))
        )
        return piece
