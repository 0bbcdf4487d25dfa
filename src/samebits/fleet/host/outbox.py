"""The frames of this host's leaves, which it brings to every owner that their shards get.

What memory has no room for goes to the disk. A frame that is delivered is only kept in case its
owner is lost, so it is given up if the disk is slow or full. Passes wait only for the others.
The oldest go first. An owner is warned while half of the room is left, and saves its total by then.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

from samebits.fleet import coding
from samebits.fleet.host.requests import Requests, retry_seconds
from samebits.fleet.host.threads import Threads
from samebits.fleet.messages import Ownership, Serial, TryId
from samebits.fleet.transfers import Answer, Deliver, Done, Frame, GivingUp, Lacking, Offer
from samebits.system.loop import Callback, Loop
from samebits.system.spool import Bytes, Lost, Spool, Spooled, room_held_by

WRITE_AGAIN_SECONDS = 0.1  # after the disk has refused
# With so much of its memory left, frames go to the disk. With half as much, delivered ones go.
HEADROOM, MOST_HEADROOM = 0.5, 1 << 30
BURST = 4  # of the largest frames, for which the disk keeps room in a small memory
_WRITE_BYTES = 16 << 20  # at a time


@dataclass(eq=False)
class Parcel:
    """Some leaves' frames. It `is_lost` once an owner needs one that is gone, or doesn't fit."""

    id: TryId
    frames: list["Kept"] = field(default_factory=list)
    released: int = 0  # The frames after so many may not leave yet.
    is_lost: bool = False
    is_discarded: bool = False


@dataclass(eq=False)
class Kept:
    parcel: Parcel
    frame: Frame
    payload: Bytes | None
    spooled: Spooled | None = None
    is_new: bool = True
    asking: Serial | None = None  # the tenure whose owner has yet to answer about it
    delivered: Serial | None = None  # to this tenure

    @property
    def nbytes(self) -> int:
        return sum(part.size for part in self.frame.parts)


class Outbox:
    """`changed` is called when a parcel is lost, and when `is_full` may have changed."""

    def __init__(
        self,
        loop: Loop,
        requests: Requests,
        memory_bytes: int,
        spool: Spool,
        disk: Threads,
        changed: Callback,
    ) -> None:
        self._loop, self._requests, self._changed = loop, requests, changed
        self._memory_bytes, self._spool, self._disk = memory_bytes, spool, disk
        self._headroom = min(HEADROOM * memory_bytes, MOST_HEADROOM)
        self._writes_above = memory_bytes - self._headroom
        self._owners: Sequence[Ownership] = ()
        self._by_shard: dict[int, dict[Kept, None]] = defaultdict(dict)  # released, in order
        self._hosts = 0  # that own shards
        self._retries: set[int] = set()
        self._refusals = Counter[int]()  # for each shard, in a row
        # Those in memory, by whether they are delivered and then by step, the oldest first.
        self._in_memory: dict[tuple[bool, int], dict[Kept, None]] = defaultdict(dict)
        self._delivered_on_disk: dict[Kept, None] = {}  # the oldest first
        self._waiting_on_disk: dict[Kept, Spooled] = {}  # the others there
        self._unwarned: dict[Kept, None] = {}  # the delivered ones, the oldest first
        self._unwarned_bytes = 0
        self._disk_bytes = self._sure_bytes = spool.room_on_disk
        self._bytes = 0
        self._is_writing = False

    @property
    def is_spilling(self) -> bool:
        """Whether frames are going to the disk."""
        return self._bytes > self._writes_above

    @property
    def is_short(self) -> bool:
        """Whether the disk doesn't keep up."""
        return self._bytes > self._memory_bytes - self._headroom / 2

    @property
    def is_full(self) -> bool:
        return self._bytes > self._memory_bytes

    @property
    def held_on_disk(self) -> int:
        """The bytes that can't give way, since their files have frames that no owner has."""
        return room_held_by(self._waiting_on_disk.values())

    def follow(self, owners: Sequence[Ownership]) -> None:
        before, self._owners = self._owners, owners
        self._hosts = len({owner.host for owner in owners})
        for shard in self._by_shard if owners != before else ():
            if not before or owners[shard] != before[shard]:
                del self._refusals[shard]
                self._serve(shard, self._by_shard[shard])

    def limit_disk(self, nbytes: int, sure: int) -> None:
        """Frames that no owner has can't give way, so they get only what is `sure` to stay free."""
        if (nbytes, sure) != (self._disk_bytes, self._sure_bytes):
            self._disk_bytes, self._sure_bytes = nbytes, sure
            self._spool.limit_disk(nbytes)
            self._make_room()

    def leave_the_disk(self) -> None:
        """Gives up all frames there that some owner has had, even those that an heir asks for."""
        self.limit_disk(0, 0)
        for kept in (each for frames in self._by_shard.values() for each in frames):
            if kept.spooled and kept.delivered:
                self._warn(kept)
                self._forget(kept)

    def add(self, parcel: Parcel, frame: Frame, payload: Bytes) -> None:
        kept = Kept(parcel, frame, payload)
        parcel.frames.append(kept)
        self._in_memory[False, frame.id.step][kept] = None
        self._bytes += len(payload)
        self._writes_above = min(self._writes_above, self._memory_bytes - BURST * len(payload))
        self._make_room()

    def release(self, parcel: Parcel, count: int) -> None:
        """Lets the first `count` frames leave."""
        for kept in parcel.frames[parcel.released : count]:
            self._by_shard[kept.frame.shard][kept] = None
            self._serve(kept.frame.shard, [kept])
        parcel.released = max(parcel.released, count)

    def discard(self, parcel: Parcel) -> None:
        parcel.is_discarded = True
        for kept in parcel.frames:
            self._by_shard[kept.frame.shard].pop(kept, None)
            self._forget(kept)
        parcel.frames = []

    def _serve(self, shard: int, frames: Iterable[Kept]) -> None:
        """Only a frame that no total can have yet is sent without asking first."""
        owner, offers = self._owners[shard], defaultdict[TryId, list[Kept]](list)
        for kept in frames if owner.host else ():
            if owner.tenure in (kept.asking, kept.delivered):
                continue
            kept.asking = owner.tenure
            if kept.is_new and not owner.donor:
                self._deliver(owner, kept)
            else:
                offers[kept.frame.id].append(kept)
        for id, offered in offers.items():
            terms = tuple(term for kept in offered for term in kept.frame.terms)
            offer = Offer(owner.tenure, id, shard, terms)
            self._requests.ask(owner.host, offer, partial(self._on_answer, owner, offered))

    def _deliver(self, owner: Ownership, kept: Kept) -> None:
        if kept.payload is None and not kept.spooled:
            self._lose(kept)
            return
        read = partial(self._read, kept, not kept.is_new)
        kept.is_new = False
        self._delivered_on_disk.pop(kept, None)  # An heir needs it.
        then = partial(self._on_answer, owner, [kept])
        # Differences go first, since passes wait for them, and then the older step's frames.
        request, rank = Deliver(owner.tenure, kept.frame), kept.frame.id.step
        self._requests.send(owner.host, request, read, kept.nbytes, then, rank=rank)

    def _read(self, kept: Kept, is_suspect: bool) -> list[Bytes] | None:
        """On any thread. An owner checks each frame, and may have refused this one for a flip."""
        payload, spooled = kept.payload, kept.spooled
        try:
            if payload is None and spooled:
                return [spooled.read()]
            if payload is None or (is_suspect and coding.checksum(payload) != kept.frame.checksum):
                raise Lost
        except Lost:
            self._loop.soon(partial(self._forget, kept))
            return None
        return [payload]

    def _on_answer(
        self, owner: Ownership, frames: list[Kept], answer: Answer | None, _: Bytes
    ) -> None:
        lacking = set(answer.terms) if isinstance(answer, Lacking) else set()
        for kept in frames:
            if kept.asking != owner.tenure or kept.parcel.is_discarded:
                continue
            if lacking.issuperset(kept.frame.terms):
                self._deliver(owner, kept)
                continue
            if lacking.intersection(kept.frame.terms):  # Another parcel has brought the others.
                self._forget(kept)
                self._lose(kept)
                continue
            kept.asking, kept.is_new = None, False
            if isinstance(answer, Done | Lacking):
                self._on_delivered(kept, owner.tenure)
            else:
                self._retry(kept.frame.shard)
        self._make_room()

    def _on_delivered(self, kept: Kept, tenure: Serial) -> None:
        if kept.payload is not None and not kept.delivered:
            self._unlist(kept)
            self._in_memory[True, kept.frame.id.step][kept] = None
        if kept.spooled:
            self._delivered_on_disk[kept] = None
        self._waiting_on_disk.pop(kept, None)
        kept.delivered = tenure
        if kept not in self._unwarned:
            self._unwarned[kept] = None
            self._unwarned_bytes += kept.nbytes
        if kept.payload is None and not kept.spooled:  # An heir has it from its donor.
            self._warn(kept)
        del self._refusals[kept.frame.shard]

    def _retry(self, shard: int) -> None:
        def again() -> None:
            self._retries.remove(shard)
            self._serve(shard, self._by_shard[shard])

        if shard not in self._retries:
            self._retries.add(shard)
            self._refusals[shard] += 1
            self._loop.later(retry_seconds(self._refusals[shard], self._hosts), again)

    def _lose(self, kept: Kept) -> None:
        """It stays `asking`, so only a later tenure hears of it again."""
        kept.parcel.is_lost = True
        self._changed()

    def _forget(self, kept: Kept) -> None:
        self._free(kept)
        self._delivered_on_disk.pop(kept, None)
        self._waiting_on_disk.pop(kept, None)
        self._count_as_warned(kept)
        kept.spooled = None

    def _warn(self, kept: Kept) -> None:
        frame, host = kept.frame, self._owners[kept.frame.shard].host
        if kept in self._unwarned and host:
            warning = GivingUp(frame.id, frame.shard, frame.terms[0])
            self._requests.ask(host, warning, lambda *_: None)
        self._count_as_warned(kept)

    def _count_as_warned(self, kept: Kept) -> None:
        if kept in self._unwarned:
            del self._unwarned[kept]
            self._unwarned_bytes -= kept.nbytes

    def _give_up(self, frames: dict[Kept, None]) -> None:
        self._warn(kept := next(iter(frames)))
        self._forget(kept)

    def _clear_the_disk(self, nbytes: int) -> None:
        while self._delivered_on_disk and self._spool.room_on_disk < nbytes:
            self._give_up(self._delivered_on_disk)

    def _free(self, kept: Kept) -> None:
        if kept.payload is not None:
            was_full = self.is_full
            self._unlist(kept)
            self._bytes -= len(kept.payload)
            kept.payload = None
            if was_full and not self.is_full:
                self._changed()

    def _unlist(self, kept: Kept) -> None:
        key = bool(kept.delivered), kept.frame.id.step
        del self._in_memory[key][kept]
        if not self._in_memory[key]:
            del self._in_memory[key]

    def _make_room(self) -> None:
        """The later step's frames go first, since the older step holds up everything."""
        while self._unwarned_bytes > (self._memory_bytes + self._disk_bytes) / 2:
            self._warn(next(iter(self._unwarned)))
        while self.is_short and (spare := self._next_to_leave(delivered=True)):
            self._give_up(spare)
        self._clear_the_disk(0)
        if self._is_writing or not self.is_spilling:
            return
        frames = self._next_to_leave(delivered=True) or self._next_to_leave(delivered=False)
        batch, nbytes = [], 0
        for kept in frames:
            batch.append(kept)
            if (nbytes := nbytes + len(kept.payload or b"")) > _WRITE_BYTES:
                break
        if batch and (batch[0].delivered or self.held_on_disk + nbytes <= self._sure_bytes):
            self._clear_the_disk(nbytes)
            self._is_writing = True
            self._disk.run(partial(self._write, batch), partial(self._on_written, batch))

    def _next_to_leave(self, delivered: bool) -> dict[Kept, None]:
        keys = [key for key in self._in_memory if key[0] == delivered]
        return self._in_memory[max(keys)] if keys else {}

    def _write(self, batch: list[Kept]) -> list[Spooled | None]:
        """On the disk's thread. What has changed in memory must not get a new hash."""

        def put(kept: Kept, payload: Bytes | None) -> Spooled | None:
            spooled = None if payload is None else self._spool.put(payload, not kept.delivered)
            return spooled if spooled and spooled.hash == kept.frame.checksum else None

        return [put(kept, kept.payload) for kept in batch]

    def _on_written(self, batch: list[Kept], written: list[Spooled | None]) -> None:
        for kept, spooled in zip(batch, written, strict=True):
            if spooled and not kept.parcel.is_discarded:
                kept.spooled = spooled
                self._free(kept)
                if kept.delivered:
                    self._delivered_on_disk[kept] = None
                else:
                    self._waiting_on_disk[kept] = spooled
        self._loop.later(0 if all(written) else WRITE_AGAIN_SECONDS, self._write_on)

    def _write_on(self) -> None:
        self._is_writing = False
        self._make_room()
