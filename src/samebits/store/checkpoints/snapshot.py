"""The writer of checkpoints' shards, for ranks, the reference and forks.

Blocks don't change between one update and the next, so shards are copied from them one at a time,
as they are written. Only those that are left when the next update comes are copied ahead: into
memory if there is room, and otherwise onto the local disk.
"""

import threading
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress

from samebits.errors import Diverged
from samebits.store.backends.files import THREADS, Store, in_threads
from samebits.store.checkpoints.frozen import FrozenWeights
from samebits.store.checkpoints.shards import SHARD_BYTES, Blocks, Draft, Shard, cut, size_of
from samebits.system import machine
from samebits.system.local_disk import SpillFile
from samebits.system.shared import Semaphore

SHARDS_A_HOST = 16  # being written at once
# With a thousand uploads open, a store leaves some unread for so long that their connections fail.
SHARDS_A_JOB = 128
# A commit's small writes queue behind the open uploads. See journal/changes-of-real-hosts.md.
FEWER_BESIDE_COMMITS = 4  # times


def shards_at_once(hosts: int) -> int:
    """How many each of a job's `hosts` writes at once."""
    return min(SHARDS_A_HOST, max(1, SHARDS_A_JOB // hosts))


def upload_ticket(host: int, hosts: int, saves: int) -> int:
    """A host's place in the queue for the store, once its generation has made so many `saves`.

    Only a job with more hosts than it may have uploads needs a queue. No ticket waits for a higher
    one, so the queue can't block itself.
    """
    return saves * hosts + host if hosts > SHARDS_A_JOB else -1


def upload_slots(hosts: int, beside_commits: bool = False) -> Semaphore:
    """What a host's ranks share, to take turns at the store. Make it before they fork.

    A full save that runs `beside_commits` of increments gets fewer turns.
    """
    return Semaphore(shards_at_once(hosts * FEWER_BESIDE_COMMITS if beside_commits else hosts))


def write_shards(
    store: Store,
    step: int,
    generation: int,
    rank: int,
    blocks: Blocks,
    frozen: FrozenWeights | None = None,
) -> tuple[Shard, ...]:
    """For a lone writer, whose arrays don't change until this returns.

    The shards that it is writing take at most an eighth of the free memory.
    """
    slots = threading.Semaphore(max(1, machine.available_memory() // (8 * SHARD_BYTES)))
    snapshot = Snapshot(rank, 1, blocks, lambda: None, slots, frozen=frozen)
    return snapshot.write(store, step, generation)


class Snapshot:
    """A rank's blocks as they were at a step's end. Call `detach` before any of them changes.

    `check` raises if they were corrupted. It runs after the last copy, so that whatever had changed
    by then is found. The host's `ranks` copy ahead no more than `room` bytes in all.
    With `frozen`, frozen weights get shards of their own, or none if the run has them already.
    """

    def __init__(
        self,
        rank: int,
        ranks: int,
        blocks: Blocks,
        check: Callable[[], None],
        slots: AbstractContextManager[object],
        room: int | None = None,
        frozen: FrozenWeights | None = None,
    ) -> None:
        self.stall = 0.0  # seconds that `detach` held training up
        self._rank, self._ranks, self._check = rank, ranks, check
        self._slots, self._room, self._frozen = slots, room, frozen
        own, lasting = frozen.split(blocks) if frozen else (blocks, [])
        own_parts = cut(own)
        self._live = dict(enumerate([*own_parts, *cut(lasting)]))
        self._own_parts, self._parts = len(own_parts), len(self._live)
        self._live_bytes = sum(size_of(arrays) for _, arrays in (*own, *lasting))
        self._drafts: dict[int, Draft] = {}
        self._copied = threading.Condition()
        self._disk = SpillFile()
        self._spilled: dict[int, range] = {}  # where the bytes of some drafts are on the disk
        self._spiller: threading.Thread | None = None

    def write(
        self, store: Store, step: int, generation: int, on_shard: Callable[[], None] = lambda: None
    ) -> tuple[Shard, ...]:
        """Make it durable. Any thread may call this, once."""

        def write_part(part: int) -> Shard:
            with self._slots:
                with self._copied:
                    if part in self._live:
                        self._copy(part)
                    draft = self._drafts.pop(part)
                if place := self._spilled.get(part):
                    draft.data = self._disk.read(place)
                if part >= self._own_parts:
                    shard = draft.write_frozen(store)
                else:
                    shard = draft.write(store, step, generation, self._rank, part)
            on_shard()
            return shard

        if store.backend.remote:  # A directory may be on that same disk, and as fast.
            self._spill_if_short()
        threads = min(THREADS, -(-SHARDS_A_HOST // self._ranks))
        shards = tuple(in_threads(write_part, range(self._parts), threads))
        if self._frozen:
            shards = self._frozen.completed(shards)
        with self._copied:  # so that `stall` is final
            self._disk = SpillFile()
            return shards

    def detach(self) -> None:
        """Let go of the blocks. Without room for their copies, wait for the disk or the store."""
        began = time.perf_counter()
        while self._live:
            with self._copied:
                if self._live and not self._has_room():
                    self._spill_if_short()
                    self._copied.wait()
                elif self._live:
                    self._copy(max(self._live))
                self.stall = time.perf_counter() - began

    def _spill_if_short(self) -> None:
        with self._copied:
            if not (self._has_room() or (self._spiller and self._spiller.is_alive())):
                self._spiller = threading.Thread(target=self._spill, daemon=True)
                self._spiller.start()

    def _spill(self) -> None:
        """Moves the last shards to the disk. One that is full or stalled only holds up this thread.

        Whoever copies the last shard next finds any corruption again, and reports it.
        """
        with suppress(OSError, Diverged):
            while self._disk.has_room(self._ranks * self._live_bytes):
                with self._copied:
                    if self._has_room():
                        return
                    self._copy(part := max(self._live))
                    data = self._drafts[part].data
                place = self._disk.append(data)
                with self._copied:
                    if draft := self._drafts.get(part):
                        self._spilled[part], draft.data = place, memoryview(b"")

    def _has_room(self) -> bool:
        """Free memory alone can't tell: a later step may need what no step has touched yet."""
        needed = self._ranks * self._live_bytes
        allowed = self._room is None or needed <= self._room
        return allowed and 2 * needed <= machine.available_memory()

    def _copy(self, part: int) -> None:
        self._drafts[part] = Draft(self._live[part])
        if len(self._live) == 1:
            self._check()
        self._live_bytes -= sum(size_of(arrays) for _, arrays in self._live.pop(part))
        self._copied.notify()
