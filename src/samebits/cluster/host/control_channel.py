"""Envelopes between agents: one outgoing link for each address, made when it is first needed."""

import socket
import time
from collections.abc import Callable
from functools import partial

import msgspec

from samebits.cluster.host.gate import Gate, send
from samebits.cluster.protocol.actions import Gone
from samebits.cluster.protocol.messages import Envelope, Hello, Notice, Probe, Resign
from samebits.cluster.protocol.terms import PROTOCOL
from samebits.compat import clear_frames
from samebits.system.loop import Callback, Loop
from samebits.transport.addresses import Address
from samebits.transport.frames import BadFrame, Credentials, Header, derive_key
from samebits.transport.key_pairs import KeyPair
from samebits.transport.link import Link, Listener, views

MEMORY = 10  # time-outs, after which an address that is no longer dialed is forgotten


class ControlChannel:
    """Delivers in order or not at all. `Gone` means that the address refused us, and only that.

    Envelopes are delivered by the `gate`, if their sender can write to the run.
    """

    limit = 64 << 20

    def __init__(
        self,
        loop: Loop,
        listener: socket.socket,
        secret: bytes,
        pair: KeyPair,
        gate: Gate,
        timeout: float,
        gone: Callable[[Gone], None],
        warn: Callable[[Notice], None],
    ) -> None:
        self._loop, self._timeout, self._gate = loop, timeout, gate
        self._gone, self._warn = gone, warn
        self._tried_since: dict[str, float] = {}
        self._ours = Credentials(derive_key(secret, "agents"), pair)
        self._links: dict[str, Link] = {}
        self._addresses: dict[Link, str] = {}
        self._decoder = msgspec.msgpack.Decoder(Envelope)
        Listener(loop, listener, self._ours, timeout, self._welcome)

    def send(self, address: str, envelope: Envelope) -> None:
        if isinstance(envelope.body, Probe | Resign) and address not in self._links:
            self._tried_since.pop(address, None)  # Each new leader sends these to the dead too.
        send(self._links.get(address) or self._dial(address), envelope)

    @property
    def idle(self) -> bool:
        return all(link.idle for link in self._links.values())

    def frame(self, link: Link, header: Header) -> tuple[list[memoryview], Callback]:
        self._gate.require_room(link, header.size)
        data = bytearray(header.size)
        return views([data]), lambda: self._gate.on_envelope(link, self._decode(data))

    def closed(self, link: Link, reason: str) -> None:
        self._gate.on_closed(link)
        if (address := self._addresses.pop(link, None)) is None:
            return
        del self._links[address]
        if link.refused:
            self._gone(Gone(address))
        if link.opened:
            # A death and a cut that has healed both close a link. A new one tells them apart.
            del self._tried_since[address]
            self._dial(address)
        elif link.refused and time.monotonic() > self._tried_since[address] + self._timeout / 2:
            # The protocol takes each refusal for a death, but it doesn't keep calling the dead.
            self._warn(
                Notice(
                    f"A host is out of reach: {reason}. If it is up, give it an --address that "
                    "the others can dial, and let its ports through any firewall."
                )
            )

    def _welcome(self, link: Link) -> "ControlChannel":
        self._gate.on_accepted(link)
        link.read_otherwise = partial(clear_frames.read, partial(self._on_clear_frame, link))
        return self

    def _on_clear_frame(self, link: Link, data: bytes) -> None:
        """A rolling upgrade counts the older hosts that call. Nothing else of theirs is heard."""
        envelope = self._decode(data)
        if isinstance(envelope.body, Hello) and envelope.body.terms.protocol != PROTOCOL:
            self._gate.on_envelope(link, envelope)

    def _decode(self, data: bytes | bytearray) -> Envelope:
        try:
            return self._decoder.decode(data)
        except Exception as error:  # A stranger's bytes can make msgspec raise many kinds.
            raise BadFrame(str(error)) from None

    def _dial(self, address: str) -> Link:
        link = self._links[address] = Link(self._loop, self)
        self._addresses[link] = address
        now = time.monotonic()
        self._tried_since = {address: now} | {
            other: since
            for other, since in self._tried_since.items()
            if other in self._links or now < since + MEMORY * self._timeout
        }
        link.dial(Address.parse(address), self._ours, 0, self._timeout)
        return link
