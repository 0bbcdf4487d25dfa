"""Requests and answers between the hosts of a fleet, whose members come and go.

A host dials each peer that it has a request for, and the answers come back on that link. A link
that fails ends only its own requests. See journal/peers.md.
"""

import heapq
import itertools
import socket
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from samebits.system.loop import Callback, Loop
from samebits.transport.addresses import Address
from samebits.transport.chunks import Channel, Message
from samebits.transport.frames import BadFrame, Credentials, derive_key
from samebits.transport.intake import Intake
from samebits.transport.key_pairs import KeyPair
from samebits.transport.link import Link, Listener, views

Buffers = Sequence[object]
Answer = Callable[[bytes, Buffers], None]
OnRequest = Callable[[str, bytes, memoryview, Answer], None]

# A request may start while those that await an answer have fewer bytes: in all, and for its peer.
# Those of a higher rank don't count for its peer.
IN_FLIGHT_BYTES = 64 << 20
PEER_BYTES = 16 << 20
LEAST_REQUEST_BYTES = 16 << 10  # which limits their number too
TICK_SECONDS = 0.25
# After so many without a move, a peer's part of the common limit is refunded. After as many
# without a byte, its requests wait until it is heard again.
SILENT_TICKS = 4
# A link that replaces a failed one shows that it works by an answer, or by bytes in so many ticks.
# One pong is too little, since a broken path may pass only small packets.
TICKS_TO_RECOVER = 6


class _Request(NamedTuple):
    """They sort in the order in which they are to start."""

    is_bulk: bool
    rank: int
    number: int
    header: bytes
    payload: Callable[[], Buffers | None]
    nbytes: int
    on_answer: Callable[[bytes, memoryview], None]
    on_failure: Callback

    @property
    def cost(self) -> int:
        return max(self.nbytes, LEAST_REQUEST_BYTES) if self.is_bulk else 0


@dataclass(slots=True, eq=False)
class _Peer:
    """Times are counted in ticks, so that a late process blames nobody else."""

    name: str
    channel: Channel | None = None
    queue: list[_Request] = field(default_factory=list)  # a heap
    started: dict[int, _Request] = field(default_factory=dict)
    costs: Counter[int] = field(default_factory=Counter)  # of those, by rank
    moves: int = 0
    still: int = 0  # since a message last moved
    unheard: int = 0  # since a byte last came, while one was awaited
    in_vain: int = 0  # the same, since its link last worked
    to_recover: int = 0
    failed: bool = False  # in this tick, so that it is not dialed again before the next

    @property
    def in_flight(self) -> int:
        return self.costs.total()


class Peers:
    """Every method is for the loop's thread, where the callbacks run too, but never within a call.

    `on_request` gets the asker's name, the header, a payload that it may keep, and a function to
    call once with the answer, from any thread. Buffers must not change while they are on their way.
    Requests may overtake each other.
    """

    def __init__(
        self,
        loop: Loop,
        listener: socket.socket,
        me: str,
        secret: bytes,
        pair: KeyPair,
        fleet: int,
        timeout: float,
        on_request: OnRequest,
    ) -> None:
        self._loop, self._me, self._timeout, self._on_request = loop, me, timeout, on_request
        self._secret, self._pair, self._fleet = secret, pair, fleet
        self._tick_seconds = min(TICK_SECONDS, timeout / 8)
        self._patience = int(timeout / self._tick_seconds) + 2  # the first tick may come at once
        self._members: dict[str, tuple[Address, bytes]] = {}
        self._names: dict[int, str] = {}
        self._peers: dict[str, _Peer] = {}
        self._turns: dict[_Peer, None] = {}  # those with a queue, the next one first
        self._accepted: dict[Channel, str] = {}
        self._intake, self._admitted = Intake(), 0  # by the last tick
        self._in_flight = 0  # of the peers that are not silent
        self._numbers = itertools.count()
        self._makers = ThreadPoolExecutor(2, "payloads")
        self._closed = False
        self._listener = Listener(loop, listener, self._credentials(me), timeout, self._welcome)
        loop.later(self._tick_seconds, self._tick)

    def set_members(self, members: Mapping[str, tuple[Address, bytes]]) -> None:
        """Only these hosts are dialed and accepted. Requests to any other fail."""
        changed = {name for name, was in self._members.items() if members.get(name) != was}
        self._members = dict(members)
        self._names = {_number(name): name for name in members}
        for name in changed & self._peers.keys() - {self._me}:
            self._fail(self._peers.pop(name))
        for channel in [each for each, name in self._accepted.items() if name in changed]:
            channel.close()
            del self._accepted[channel]
        self._release()

    def request(
        self,
        host: str,
        header: bytes,
        payload: Callable[[], Buffers | None],
        nbytes: int,
        on_answer: Callable[[bytes, memoryview], None],
        on_failure: Callback,
        urgent: bool = False,
        rank: int = 0,
    ) -> None:
        """Exactly one callback follows. After a failure, it does no harm to ask again at once.

        `nbytes` is about the size of the payload and the answer. Unless it is 0, `payload` is
        called in another thread, so it may read a disk. If it returns None, the request fails.
        An `urgent` request and its answer pass all others, and are under no limit.
        Of the rest, those of the lowest `rank` go first, both here and at the `host`.
        """
        if host != self._me and host not in self._members:
            self._loop.later(self._tick_seconds, on_failure)
            return
        if host not in self._peers:
            self._peers[host] = _Peer(host)
        peer = self._peers[host]
        order = not urgent, rank, next(self._numbers)
        heapq.heappush(peer.queue, _Request(*order, header, payload, nbytes, on_answer, on_failure))
        self._turns[peer] = None
        while self._may_start(peer):
            self._start_next(peer)

    def stalled(self) -> tuple[str, ...]:
        """The members that this host has waited for in vain for the time-out, until they answer."""
        return tuple(sorted(x.name for x in self._peers.values() if x.in_vain >= self._patience))

    def close(self) -> None:
        """Hang up on everybody. The caller closes the listening socket."""
        self._closed = True
        self._listener.close()
        self.set_members({})
        self._makers.shutdown(wait=False, cancel_futures=True)

    def _release(self) -> None:
        """Start what the limits allow: by rank, and then a request for each peer in turn."""
        while self._in_flight < IN_FLIGHT_BYTES and (
            able := [*filter(self._may_start, self._turns)]
        ):
            self._start_next(min(able, key=lambda peer: peer.queue[0].rank))

    def _may_start(self, peer: _Peer) -> bool:
        if not peer.queue or peer.failed or self._closed:
            return False
        if not (first := peer.queue[0]).is_bulk:
            return True
        if self._in_flight >= IN_FLIGHT_BYTES or peer.unheard >= SILENT_TICKS:
            return False
        return sum(cost for rank, cost in peer.costs.items() if rank <= first.rank) < PEER_BYTES

    def _start_next(self, peer: _Peer) -> None:
        request = heapq.heappop(peer.queue)
        number = request.number
        del self._turns[peer]
        if peer.queue:
            self._turns[peer] = None
        peer.started[number] = request
        self._account(peer, 0 if request.cost else peer.still, {request.rank: request.cost})
        self._dial(peer)
        if request.nbytes:
            self._makers.submit(request.payload).add_done_callback(
                lambda made: self._loop.soon(lambda: self._made(peer, number, made))
            )
        else:
            self._send(peer, number, request.payload())

    def _account(self, peer: _Peer, still: int, more: Mapping[int, int] | None = None) -> None:
        """It has `more` bytes in flight, by rank."""
        if peer.still < SILENT_TICKS:
            self._in_flight -= peer.in_flight
        if more:
            peer.costs += Counter(more)  # which drops the ranks that have none
        peer.still = still if peer.started else 0
        if peer.still < SILENT_TICKS:
            self._in_flight += peer.in_flight

    def _made(self, peer: _Peer, number: int, made: Future[Buffers | None]) -> None:
        if number in peer.started and not self._closed:
            self._send(peer, number, made.result())

    def _send(self, peer: _Peer, number: int, payload: Buffers | None) -> None:
        request = peer.started[number]
        if payload is None:
            del peer.started[number]
            self._account(peer, peer.still, {request.rank: -request.cost})
            self._loop.soon(self._release)
            self._loop.soon(request.on_failure)
        elif peer.channel:
            parts, urgent = views(payload), not request.is_bulk
            peer.channel.send(number, request.header, parts, urgent, request.rank)
        else:
            self._ask_myself(peer, number, payload)

    def _ask_myself(self, peer: _Peer, number: int, payload: Buffers) -> None:
        def answer(header: bytes, buffers: Buffers) -> None:
            joined = _joined(buffers)
            self._loop.soon(lambda: self._end(peer, number).on_answer(header, joined))

        header = peer.started[number].header
        self._loop.soon(partial(self._on_request, self._me, header, _joined(payload), answer))

    def _end(self, peer: _Peer, number: int) -> _Request:
        request = peer.started.pop(number)
        self._account(peer, 0, {request.rank: -request.cost})
        self._release()
        return request

    def _dial(self, peer: _Peer) -> None:
        if peer.channel or peer.name == self._me:
            return
        link = Link(self._loop, self._listener, _number(peer.name))
        answered, failed = partial(self._answered, peer), partial(self._link_failed, peer)
        peer.channel = Channel(self._loop, answered, failed, link)
        peer.moves = 0
        address = self._members[peer.name][0]
        link.dial(address, self._credentials(peer.name), _number(self._me), self._timeout)

    def _answered(self, peer: _Peer, _: Channel, answer: Message) -> None:
        if answer.number not in peer.started:
            raise BadFrame("it answered a request that nobody had made")
        peer.unheard = peer.in_vain = peer.to_recover = 0
        self._end(peer, answer.number).on_answer(bytes(answer.header), answer.payload)

    def _link_failed(self, peer: _Peer, _: Channel) -> None:
        self._fail(peer)
        self._release()

    def _fail(self, peer: _Peer) -> None:
        if peer.channel:
            peer.channel.close()
        peer.channel = None
        peer.failed = True
        if peer.started or peer.queue or peer.in_vain:
            peer.to_recover = TICKS_TO_RECOVER
        for request in (*peer.started.values(), *peer.queue):
            self._loop.soon(request.on_failure)
        peer.started.clear()
        peer.queue.clear()
        self._turns.pop(peer, None)
        self._account(peer, 0, {rank: -cost for rank, cost in peer.costs.items()})

    def _welcome(self, link: Link) -> Channel:
        channel = Channel(self._loop, self._asked, self._accepted.__delitem__, link, self._intake)
        name = self._names.get(link.peer, "")
        if self._is_member(link.peer, link.peer_key):
            self._accepted[channel] = name
        else:  # it went during the proof
            channel.close()
        return channel

    def _asked(self, channel: Channel, request: Message) -> None:
        def answer(header: bytes, buffers: Buffers) -> None:
            self._loop.soon(partial(send, header, views(buffers)))

        def send(header: bytes, parts: list[memoryview]) -> None:
            self._intake.end((channel, number))
            channel.send(number, header, parts, urgent)

        number, urgent = request.number, request.urgent  # `answer` must not keep the payload.
        self._on_request(self._accepted[channel], bytes(request.header), request.payload, answer)

    def _tick(self) -> None:
        if self._closed:
            return
        self._loop.later(self._tick_seconds, self._tick)
        queue_moves, self._admitted = self._intake.admitted > self._admitted, self._intake.admitted
        for channel in self._accepted:
            channel.acknowledge(queue_moves, SILENT_TICKS)
        for peer in self._peers.values():
            peer.failed = False
            self._look_at(peer)
            while self._may_start(peer) and not peer.queue[0].is_bulk:
                self._start_next(peer)
        self._release()

    def _look_at(self, peer: _Peer) -> None:
        heard = peer.channel.look() if peer.channel else peer.name == self._me
        moves = peer.channel.moves if peer.channel else peer.moves
        self._account(peer, 0 if moves > peer.moves else peer.still + 1)
        peer.moves = moves
        if heard:
            peer.unheard = 0
            peer.to_recover = max(peer.to_recover - 1, 0)
            if not peer.to_recover:
                peer.in_vain = 0
        if not (peer.started or peer.queue or peer.in_vain or peer.to_recover):
            return
        if not heard:
            peer.unheard += 1
            peer.in_vain += 1
            if peer.unheard % self._patience == 0:
                self._fail(peer)
                return
        self._dial(peer)
        if peer.channel:
            peer.channel.ping()

    def _credentials(self, listener: str) -> Credentials:
        key = derive_key(self._secret, f"fleet {self._fleet} host {listener}")
        return Credentials(key, self._pair, self._is_member)

    def _is_member(self, number: int, public: bytes) -> bool:
        return number in self._names and self._members[self._names[number]][1] == public


def _number(name: str) -> int:
    return xxh3_64_intdigest(name.encode())


def _joined(buffers: Buffers) -> memoryview:
    parts = views(buffers)
    return parts[0] if len(parts) == 1 else memoryview(b"".join(parts))
