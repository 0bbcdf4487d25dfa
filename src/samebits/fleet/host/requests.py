"""`transfers`' requests and answers over `Peers`, which knows only bytes."""

from collections.abc import Callable, Sequence

import msgspec

from samebits.fleet.checks.judging import Judge
from samebits.fleet.transfers import Answer, Request
from samebits.system.spool import Bytes
from samebits.transport.peers import Peers

# Every host asks for every shard, and a rebuild or a hand-over takes many seconds.
RETRY_SECONDS, LONGEST_RETRY, RETRY_A_HOST = 0.05, 0.25, 0.008

Then = Callable[[Answer | None, Bytes], None]  # None if the transfer failed

encode = msgspec.msgpack.encode
decode_request = msgspec.msgpack.Decoder(Request | Judge).decode
_decode_answer = msgspec.msgpack.Decoder(Answer).decode


def retry_seconds(refusals: int, hosts: int) -> float:
    """How long to wait after so many in a row. No owner then gets over 125 a second for a shard."""
    return min(
        RETRY_SECONDS * (1 << min(refusals - 1, 16)), max(LONGEST_RETRY, RETRY_A_HOST * hosts)
    )


class Requests:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers

    def ask(self, host: str, request: Request, then: Then, urgent: bool = True) -> None:
        """One without a payload."""
        self.send(host, request, list, 0, then, urgent)

    def send(
        self,
        host: str,
        request: Request,
        payload: Callable[[], Sequence[Bytes] | None],
        nbytes: int,
        then: Then,
        urgent: bool = False,
        rank: int = 0,
    ) -> None:
        self._peers.request(
            host,
            encode(request),
            payload,
            nbytes,
            lambda header, data: then(_decode_answer(header), data),
            lambda: then(None, b""),
            urgent,
            rank,
        )
