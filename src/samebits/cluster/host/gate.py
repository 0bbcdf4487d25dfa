"""Keeps from the protocol whatever comes from a host that can't write to the run."""

import time
from collections.abc import Callable, Iterable, Sequence

import msgspec

from samebits.cluster.protocol.messages import Envelope, Hello, OtherStore
from samebits.cluster.protocol.plans import Peer
from samebits.transport.frames import BadFrame, Tag
from samebits.transport.link import MAX_STRANGERS, Link, views

LookUp = Callable[[Sequence[bytes], Callable[[dict[bytes, bool]], None]], None]

MAX_STRANGERS_BYTES = 1 << 20  # A spec or a plan is sent only to a host that has answered.
SMALL_FRAME = 16 << 10  # Larger ones of all strangers share one budget.
STRANGERS_BUDGET = 16 << 20


def send(link: Link, envelope: Envelope) -> None:
    link.send(Tag(), views([msgspec.msgpack.encode(envelope)]))


class Gate:
    """Delivers an envelope once the key that its link proved is known to be a writer's.

    `look_up(keys, then)` asks the store at `url`, without blocking. A writer's key is trusted for
    good, so hosts that have met need no store to go on. Until then only the last envelope of a
    link waits: the first messages between two hosts are repeated until they are answered.
    """

    def __init__(
        self,
        me: Peer,
        url: str,
        timeout: float,
        look_up: LookUp,
        deliver: Callable[[Envelope], None],
    ) -> None:
        self._me, self._url, self._look_up, self._deliver = me, url, look_up, deliver
        self._timeout = timeout
        self._missed_until = 0.0  # while answers may come from hosts that didn't find our key
        self._trusted: set[bytes] = set()
        self._heard: set[bytes] = set()
        self.foreign: set[str] = set()  # in hex: the keys that came with a copy of the run
        self._strangers: list[Link] = []  # that we accepted, the oldest first
        self._waiting: dict[Link, Envelope] = {}
        self._sizes: dict[Link, int] = {}  # the largest frame of each stranger, unless it is small
        self._looking = False

    def trust(self, keys: Iterable[bytes]) -> None:
        """The store has these `keys`, or a host that is trusted has vouched for them."""
        self._trusted.update(keys)
        self._strangers = [link for link in self._strangers if link.peer_key not in self._trusted]
        for link in [link for link in self._waiting if link.peer_key in self._trusted]:
            self._pass_on(self._waiting.pop(link))

    def take_heard(self) -> set[bytes]:
        """The trusted keys whose hosts have sent anything since the last call."""
        heard, self._heard = self._heard, set()
        return heard

    def on_accepted(self, link: Link) -> None:
        if link.peer_key in self._trusted:
            return
        self._strangers.append(link)
        if len(self._strangers) > MAX_STRANGERS:
            oldest = self._strangers[0]
            oldest.close()
            self.on_closed(oldest)

    def on_closed(self, link: Link) -> None:
        self._waiting.pop(link, None)
        self._sizes.pop(link, None)
        if link in self._strangers:
            self._strangers.remove(link)

    def require_room(self, link: Link, size: int) -> None:
        if size <= self._sizes.get(link, SMALL_FRAME) or link.peer_key in self._trusted:
            return
        sizes = {each: x for each, x in self._sizes.items() if each.peer_key not in self._trusted}
        sizes[link] = size
        if size > MAX_STRANGERS_BYTES or sum(sizes.values()) > STRANGERS_BUDGET:
            raise BadFrame(f"a frame of {size} bytes came from a host that is not known yet")
        self._sizes = sizes

    def on_envelope(self, link: Link, envelope: Envelope) -> None:
        if link.peer_key in self._trusted:
            self._heard.add(link.peer_key)
            self._pass_on(envelope)
        elif isinstance(envelope.body, OtherStore) and self._is_the_originals(link):
            self._pass_on(envelope)
        else:
            self._waiting[link] = envelope
            self._check()

    def _is_the_originals(self, link: Link) -> bool:
        """Whether this host dialed one of the run that was copied, which may say only that."""
        return link.peer_key.hex() in self.foreign and link not in self._strangers

    def _pass_on(self, envelope: Envelope) -> None:
        """Delivers a message, but `OtherStore` only if this host's key has been in its store.

        If the key was missing there too, another host's failure to find it shows nothing.
        """

        def checked(answers: dict[bytes, bool]) -> None:
            self._note_own(answers)
            if answers and time.monotonic() > self._missed_until:
                self._deliver(envelope)

        if isinstance(envelope.body, OtherStore):
            self._look_up([], checked)
        else:
            self._deliver(envelope)

    def _note_own(self, answers: dict[bytes, bool]) -> None:
        if answers.get(self._me.key) is False:
            self._missed_until = time.monotonic() + self._timeout

    def _check(self) -> None:
        """Look for all the keys that wait, in one request."""
        if self._looking or not self._waiting:
            return
        asked = [*self._waiting]

        def checked(answers: dict[bytes, bool]) -> None:
            self._looking = False
            self._note_own(answers)
            self.trust(key for key, is_writer in answers.items() if is_writer)
            for link in asked:
                envelope = self._waiting.pop(link, None)
                if envelope and link.peer_key in answers:
                    self._turn_away(link, envelope)
            self._check()

        self._looking = True
        self._look_up([*{link.peer_key for link in asked}], checked)

    def _turn_away(self, link: Link, envelope: Envelope) -> None:
        """Tells a host whose key is unknown that it has another store.

        Its key may be in a copy of the run. The address that it gave is not to be dialed.
        """
        if isinstance(envelope.body, Hello) and link.idle:
            me = self._me
            send(link, Envelope(me.name, me.address, envelope.sender, OtherStore(self._url)))
