"""The all-gather of the weights into each host's working copy, and the checks on that copy.

An owner writes its shard in place, and sends it to one relay rank on every other host that reads
it. Those hosts hold the last step's copy, so for bfloat16 weights it sends only the differences,
unless all are on one machine, where a copy is cheaper than coding. Where an owner has little of
each bucket, one message carries a run of them.

In a generation's first round, a host that has kept a copy offers a checksum for each message. Where
that is the owner's too, the message is empty.
"""

from collections.abc import Container, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
from xxhash import xxh3_64_intdigest

from samebits.arithmetic.kernels import Array
from samebits.graph.nodes import ParameterInfo
from samebits.layout.layout import Layout
from samebits.system.loop import Callback
from samebits.transport.mesh import Mesh, Transfer, sent_by
from samebits.zero.differences import Decoder, Encoder
from samebits.zero.memory import ZeroMemory
from samebits.zero.partition import Piece, relay_for
from samebits.zero.weight_shards import Checksum, WeightShard
from samebits.zero.working_copy import WorkingCopy

# Coding fewer weights than this in a message would take longer than sending them.
FEWEST_CODED = 1 << 12
# A rank stops reading while it has this much to decode, or it could get a second copy.
MOST_UNDECODED_BYTES = 2 << 20
# What is sent of a bfloat16 weight's 16 bits, as a difference from the last step's.
WEIGHT_DIFFERENCES = 0.2
# A message takes 0.2 ms of the cores at its ends, so buckets share one up to this size. Forward
# can't begin on a run before its end has come, so a run is at most this part of the model.
MESSAGE_BYTES = 256 << 10
FEWEST_RUNS = 8


def sent_bytes(info: ParameterInfo) -> int:
    """About what each host gets of a parameter in each step."""
    if not info.trainable:
        return 0
    return int(info.copy_bytes * (WEIGHT_DIFFERENCES if info.downcast else 1))


def runs_of_buckets(sizes: Sequence[float], owners: int) -> list[list[int]]:
    """The buckets that travel together, in forward's order, given the bytes of each.

    A run is at most half of what has gone before it, which forward works on meanwhile.
    """
    most = min(MESSAGE_BYTES * owners, sum(sizes) / FEWEST_RUNS)
    runs: list[list[int]] = []
    before = filled = 0.0
    for bucket in reversed(range(len(sizes))):
        if not runs or filled + sizes[bucket] > min(most, before / 2):
            runs.append([])
            before, filled = before + filled, 0.0
        runs[-1].append(bucket)
        filled += sizes[bucket]
    return runs


def _runs(memory: ZeroMemory) -> Iterator[list[int]]:
    """Every pipeline stage's runs of buckets, without the frozen parameters' bucket."""
    for stage in memory.buckets.stages:
        sizes = dict.fromkeys(memory.buckets.of_stage[stage.number], 0)
        for info in stage.owned:
            if info.trainable:
                sizes[memory.partition.bucket_of[info.name]] += sent_bytes(info)
        buckets = list(sizes)
        for run in runs_of_buckets(list(sizes.values()), len(stage.ranks)):
            yield [buckets[at] for at in run]


class Message:
    """The pieces of an owner's shards that some host needs, as they cross a link.

    A message shorter than `size` has `plain` as it is, and then the differences of `words`. One of
    that size has both as they are. Float32 weights are plain: their differences take 17 to 21 bits.
    """

    __slots__ = ("buckets", "checksums", "is_first", "latest", "plain", "size", "words")

    def __init__(
        self, needed: dict[int, list[Piece]], shards: Mapping[int, WeightShard], coded: bool
    ) -> None:
        self.buckets = tuple(needed)
        places = [(shards[at], piece.info.name) for at in needed for piece in needed[at]]
        buffers = [buffer for shard, name in places for buffer in shard.buffers[name]]
        words = [buffer for buffer in buffers if coded and buffer.itemsize == 2]
        self.words = words if sum(each.size for each in words) >= FEWEST_CODED else []
        self.plain = [buffer for buffer in buffers if not self.words or buffer.itemsize != 2]
        latest = (shard.latest[name] for shard, name in places)
        self.latest = [rows for rows in latest if self.words and rows.itemsize == 2]
        self.size = sum(buffer.nbytes for buffer in buffers)
        self.checksums = [shard.buffers[name][1] for shard, name in places]
        self.is_first = False  # whether it now brings these rows' first values of the generation

    def checksum(self) -> int:
        """Of all its rows, as they were when their own checksums were last renewed."""
        return xxh3_64_intdigest(b"".join(each.data for each in self.checksums))

    def encode(self, encoder: Encoder, old: list[Array]) -> list[Array | bytes]:
        """A copy, so that a later flip here is blamed on this host, and not on a link."""
        coded = encoder.encode(old, self.words) if self.words else b""
        if 0 < len(coded) < sum(each.nbytes for each in self.words):
            return [*(each.copy() for each in self.plain), coded]
        return [each.copy() for each in (*self.plain, *self.words)]

    def decode(self, decoder: Decoder, data: bytearray) -> None:
        rest, coded = memoryview(data), len(data) < self.size
        for buffer in self.plain if coded else (*self.plain, *self.words):
            buffer.data.cast("B")[:], rest = rest[: buffer.nbytes], rest[buffer.nbytes :]
        if coded:
            for words, latest in zip(self.words, self.latest, strict=True):
                if self.is_first:
                    words.fill(0)
                elif not np.may_share_memory(words, latest):
                    words[...] = latest
            decoder.apply(rest, self.words)

    @property
    def op(self) -> str:
        return f"weights {self.buckets[-1]}"

    def arrive(self, copy: WorkingCopy) -> None:
        for bucket in self.buckets:
            copy.arrived.arrive(bucket)


def _held_elsewhere(message: Message) -> Iterator[Array]:
    """What a message's differences are from: the latest weights, or at first zeros."""
    for words, latest in zip(message.words, message.latest, strict=True):
        if message.is_first:
            yield np.zeros(words.shape, words.dtype)
        elif not np.may_share_memory(words, latest):
            yield latest
        else:
            yield words.copy()  # which the update checks before it writes over them


def _by_peer(by_bucket: list[list[tuple[int, Message]]]) -> dict[int, list[Message]]:
    found: dict[int, list[Message]] = {}
    for listed in by_bucket:
        for peer, message in listed:
            found.setdefault(peer, []).append(message)
    return found


class _Decoding:
    """Decodes messages as they come: in a thread of its own, so that the mesh's goes on reading."""

    def __init__(self, copy: WorkingCopy, mesh: Mesh) -> None:
        self._copy, self._mesh = copy, mesh
        self._thread = ThreadPoolExecutor(1, "weights")
        self._behind, self._at_once = Decoder(), Decoder()
        self._arriving: dict[Message, Transfer] = {}
        self._queued = self._decoded = 0  # bytes; each has one thread that writes it

    def expect(self, owner: int, step: int, message: Message, before: Callback) -> None:
        """Before the message can have been sent."""
        then = partial(self._arrived, owner, message)
        self._arriving[message] = self._mesh.receive(owner, step, message.op, None, then, before)

    def _arrived(self, owner: int, message: Message) -> None:
        data = self._arriving.pop(message).data
        if not data:
            message.arrive(self._copy)
        elif self._copy.is_read_early:
            self._mesh.fail(self._copy.reject(f"rank {owner}'s weights"))
        elif self._queued - self._decoded >= MOST_UNDECODED_BYTES:
            self._decode(self._at_once, owner, message, data)
        else:
            self._queued += len(data)
            self._thread.submit(self._decode_behind, owner, message, data)

    def _decode_behind(self, owner: int, message: Message, data: bytearray) -> None:
        self._decode(self._behind, owner, message, data)
        self._decoded += len(data)

    def _decode(self, decoder: Decoder, owner: int, message: Message, data: bytearray) -> None:
        try:
            span = self._mesh.timeline.span("decode", bucket=message.buckets[-1], bytes=len(data))
            with span, sent_by(owner, "weights"):
                message.decode(decoder, data)
            message.arrive(self._copy)
        except BaseException as error:
            self._mesh.fail(error)  # forward is waiting for these, and would never ask


class WeightAllGather:
    """One rank's part in keeping a working copy current: as an owner, and as a relay."""

    def __init__(
        self, layout: Layout, memory: ZeroMemory, mesh: Mesh, spin: bool, turn: int
    ) -> None:
        self._memory, self._mesh, self._spin, self._turn = memory, mesh, spin, turn
        self._copy = memory.copies[turn]
        self._rounds = self._uses = 0
        self.sent_bytes = self.kept_bytes = 0  # of this owner's rows on other hosts, before coding
        self._awaited: set[int] = set()
        self._encoder, self._decoding = Encoder(), _Decoding(self._copy, mesh)
        partition, rank = memory.partition, mesh.rank
        shard_of = partial(WeightShard, memory=memory, turn=turn)
        self.own = [shard_of(list(runs.get(rank, {}).values())) for runs in partition.runs]
        # Each message is listed under the last bucket of its run.
        self._sends: list[list[tuple[int, Message]]] = [[] for _ in self.own]
        self._receives: list[list[tuple[int, Message]]] = [[] for _ in self.own]
        self._old: dict[Message, list[Array]] = {}
        self._received: list[Checksum] = []
        self._has_offered = False
        self._offers: dict[tuple[int, Message], int] = {}  # the checksum that a relay has kept
        own = dict(enumerate(self.own))
        owns = any(rank in runs for runs in partition.runs)
        others = layout.hosts_after(memory.host) if owns else []
        self._relays = relays = {host: relay_for(layout, rank, host) for host in others}

        def needed_on(host: int, run: list[int], owner: int) -> dict[int, list[Piece]]:
            return {at: pieces for at in run if (pieces := partition.needed_on(host, at, owner))}

        coded = not mesh.loopback
        frozen = [[len(self.own) - 1]] if turn == 0 else []  # the other copy shares these weights
        for run in (*frozen, *_runs(memory)):
            messages: dict[tuple[str, ...], Message] = {}  # hosts that need the same share one
            for host, relay in relays.items():
                if needed := needed_on(host, run, rank):
                    names = tuple(piece.info.name for each in needed.values() for piece in each)
                    if names not in messages:
                        messages[names] = Message(needed, own, coded)
                    self._sends[run[-1]].append((relay, messages[names]))
            # The host before this one sends here first, and the one after it last.
            for owner in reversed(memory.relayed[rank]):
                if needed := needed_on(memory.host, run, owner):
                    shards = {at: shard_of(pieces) for at, pieces in needed.items()}
                    self._receives[run[-1]].append((owner, Message(needed, shards, coded)))
                    self._received += [x for shard in shards.values() for x in shard.checksums]

    def offer_kept(self, step: int) -> int:
        """Tell this relay's owners what the host has kept of their rows, before the first round.

        Returns this rank's part of a checksum of the whole copy. The parts add up.
        """
        own = self.own if self._turn == 0 else self.own[:-1]
        total = sum(each.renew() for shard in own for each in shard.checksums)
        total += sum(each.renew() for each in self._received)
        for owner, messages in _by_peer(self._receives).items():
            checksums = np.array([message.checksum() for message in messages], "<u8")
            self._mesh.send(owner, step, f"kept weights {self._turn}", [checksums])
        self._has_offered = True
        return total

    def take_offers(self, step: int, hosts: Container[int]) -> None:
        """Receive what these hosts' relays have sent with `offer_kept`."""
        sends = _by_peer(self._sends)
        for host, relay in self._relays.items():
            if host in hosts and (messages := sends.get(relay)):
                checksums = np.empty(len(messages), "<u8")
                self._mesh.receive(relay, step, f"kept weights {self._turn}", [checksums]).wait()
                for message, checksum in zip(messages, checksums.tolist(), strict=True):
                    self._offers[relay, message] = checksum

    def expect(self, step: int, is_first: bool = False) -> list[int]:
        """Get ready for the weights after `step`. Returns the buckets to send, in order.

        Nothing can arrive before the step's totals are all-reduced, so no weight in use changes.
        If this `is_first` of the generation's all-gathers, hosts have no weights to build on.
        """
        at_first = not self._rounds
        self._copy.is_read_early &= at_first
        buckets = list(reversed(range(len(self.own) - 1)))  # in the order that forward needs them
        if at_first and self._turn == 0:  # Frozen weights are sent only once, for all copies.
            buckets.insert(0, len(self.own) - 1)
        self._rounds += 1
        self._awaited = set(buckets)
        touch = partial(self._copy.touch, self._rounds)
        for bucket in buckets:
            for _, message in (*self._sends[bucket], *self._receives[bucket]):
                message.is_first = is_first or bucket == len(self.own) - 1
            for message in self._messages(bucket):
                self._old[message] = list(_held_elsewhere(message))
            for owner, message in self._receives[bucket]:
                if message.words or (at_first and self._has_offered):
                    self._decoding.expect(owner, step, message, touch)
                else:
                    arrive = partial(message.arrive, self._copy)
                    self._mesh.receive(owner, step, message.op, message.plain, arrive, touch)
        return buckets

    def send(self, bucket: int, step: int) -> None:
        """Hand this rank's rows of a bucket, now written and checksummed, to every host.

        They leave with the last bucket of their run.
        """
        lacking = []
        for relay, message in self._sends[bucket]:
            if self._offers and self._offers.pop((relay, message), None) == message.checksum():
                self._mesh.send(relay, step, message.op, [])
                self.kept_bytes += message.size
            else:
                lacking.append((relay, message))
        olds = {message: self._old.pop(message) for message in self._messages(bucket)}
        needed = {message for _, message in lacking}
        encoded = {message: message.encode(self._encoder, olds[message]) for message in needed}
        if self.own[bucket].checksums:
            self._copy.arrived.arrive(bucket)
        for relay, message in lacking:
            self._mesh.send(relay, step, message.op, encoded[message], bulk=True)
            self.sent_bytes += message.size

    def begin_writing(self, reader: int) -> None:
        """Note that this round's weights are for the step `reader`, or with 0 for none."""
        if not self._copy.is_read_early:
            self._copy.label(reader, self._rounds)

    def cancel(self) -> None:
        """No owner will send what was expected: the run has stopped, or the step is tried again."""
        self._awaited.clear()

    def resume(self, buckets: list[int]) -> None:
        """After `cancel`, await the `buckets` that `expect` gave again."""
        self._awaited = set(buckets)

    def _messages(self, bucket: int) -> set[Message]:
        return {message for _, message in self._sends[bucket]}

    def is_awaited(self, parameter: str) -> bool:
        bucket = self._memory.partition.bucket_of[parameter]
        return bucket in self._awaited and not self._copy.is_read_early

    def wait_for(self, parameter: str) -> None:
        self._wait(self._memory.partition.bucket_of[parameter])

    def wait_for_all(self) -> None:
        for bucket in list(self._awaited):
            self._wait(bucket)

    def _wait(self, bucket: int) -> None:
        self._copy.arrived.wait(bucket, self._rounds, self._spin)
        self._awaited.discard(bucket)

    def check_received(self, first: "WeightAllGather") -> None:
        """After each step that read the copy, check the rows that came from other hosts.

        The `first` has brought the frozen ones for all copies. This returns only once no rank of
        the host reads frozen rows for that step, so that their owner can check them next.
        """
        self._uses += 1
        shared = [] if first is self else first._received
        frozen = [each for each in shared if not each.stretch.info.trainable]
        if self._received or frozen or self.own[-1].checksums:
            self._copy.used.wait(0, self._uses, self._spin)
        for checksum in (*self._received, *frozen):
            checksum.check()

    def check_now(self) -> None:
        """The same rows, once all have arrived and the caller knows that no rank reads them."""
        for checksum in self._received:
            checksum.check()
