"""The other hosts. Each has real links, takes every frame, and agrees with every spot check."""

import os
import random
from collections.abc import Sequence
from functools import partial

import numpy as np
from msgspec import msgpack

from benchmarks.one_host import made_up
from samebits.fleet import messages as m
from samebits.fleet import transfers as t
from samebits.fleet import weight_coding
from samebits.fleet.checks.judging import Judge, Judged
from samebits.fleet.host.requests import Requests, decode_request
from samebits.optim.state_shards import shards_of
from samebits.spec import Spec
from samebits.system import shared
from samebits.system.loop import Loop
from samebits.transport import chunks, peers
from samebits.transport.addresses import LOOPBACK, Address, address_of, listen
from samebits.transport.key_pairs import KeyPair

SECRET, FLEET, TIMEOUT = b"one host", 1, 15.0
RETRY_SECONDS = 0.1


class _Forgetful(chunks.Channel):
    """Payloads lose their pages as they come, or the stand-ins would need a host's memory each."""

    def _arrived(self, message: chunks.Message, size: int) -> None:
        shared.release(np.asarray(message.payload[max(size - 2 * chunks.CHUNK_BYTES, 0) : size]))
        super()._arrived(message, size)


class StandIns:
    """So many of their requests to the `real` host are `unanswered`."""

    def __init__(self, loop: Loop, spec: Spec, names: Sequence[str], real: m.Member) -> None:
        peers.Channel = _Forgetful  # type: ignore[misc]
        self._loop, self._spec, self._real, self._shards = loop, spec, real, shards_of(spec)
        self.weights = made_up.Weights(max(shard.size for shard in self._shards))
        self.members, self._peers = [real], {}
        self.unanswered = self.frame_bytes = 0
        for name in names:
            pair, sock = KeyPair(os.urandom(32)), listen(Address(LOOPBACK, 0))
            self.members.append(m.Member(name, str(address_of(sock)), pair.public, name))
            self._peers[name] = peers.Peers(
                loop, sock, name, SECRET, pair, FLEET, TIMEOUT, self._on_request
            )
            self._peers[name].set_members({real.name: (Address.parse(real.address), real.key)})

    def lose(self, names: Sequence[str]) -> None:
        self.members = [each for each in self.members if each.name not in names]
        for name in names:
            self._peers.pop(name).close()

    def send_frames(
        self, id: m.TryId, leaves: range, tenures: dict[int, m.Serial], value_bytes: float
    ) -> None:
        """All send at once, in the order of a backward pass, and each a frame for its leaves."""
        for number in sorted(tenures, reverse=True):
            shard = self._shards[number]
            parts, codes, checksum = made_up.frame_code(shard, value_bytes)
            for at, name in enumerate(self._peers):
                ours = leaves[at :: len(self._peers)]
                if terms := tuple(t.Term(leaf, use) for leaf in ours for use in shard.uses):
                    frame = t.Frame(id, number, terms, 0, parts, checksum)
                    self._ask(name, [t.Deliver(tenures[number], frame)], codes)

    def fetch(self, shards: Sequence[int], step: int, since: int | None, hosts: int) -> None:
        """So many hosts ask for these shards' weights, each in an order of its own."""
        for name in list(self._peers)[:hosts]:
            shuffled = random.sample(shards, len(shards))
            self._ask(name, [t.FetchWeights(shard, step, since) for shard in shuffled], [])

    def _ask(self, name: str, requests: Sequence[t.Request], payload: list) -> None:
        def on_answer(answer: t.Answer | None, _: object) -> None:
            left = requests if answer is None or isinstance(answer, t.Later) else requests[1:]
            self._loop.later(RETRY_SECONDS * (left is requests), partial(go_on, left))

        def go_on(left: Sequence[t.Request]) -> None:
            self.unanswered -= 1
            self._ask(name, left, payload)

        if requests and name in self._peers:
            self.unanswered += 1
            nbytes = sum(map(len, payload))
            send = Requests(self._peers[name]).send
            send(self._real.name, requests[0], lambda: payload, nbytes, on_answer, not payload)

    def _on_request(self, _: str, header: bytes, payload: memoryview, reply: peers.Answer) -> None:
        answer, buffers = t.Done(), []
        match decode_request(header):
            case t.Deliver():
                self.frame_bytes += len(payload)
            case t.Offer():
                answer = t.Lacking(())
            case Judge(result=result):
                answer = Judged(result, False, 0.0)
            case t.FetchShard(number):
                answer, buffers = made_up.handed(self._spec, self._shards[number], 1)
            case t.FetchState(number, _, start, stop):
                nbytes = made_up.state_bytes(self._spec, self._shards[number])
                buffers = [bytes(min(stop, nbytes) - start)]
            case t.FetchWeights(number, step, since, hash):
                answer, kind = t.Weights(since), made_up.kind_of(self._shards[number])
                if hash != self.weights.hash(kind, step):
                    answer = t.Later()
                elif since is None:
                    buffers = weight_coding.whole(self.weights.rows(kind, step))
                else:
                    buffers = self.weights.difference(kind, since, step)
        reply(msgpack.encode(answer), buffers)
