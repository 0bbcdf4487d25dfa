"""Whoever can change the packets between two hosts, but lacks their secret, can alter no frame."""

import socket
import threading
from contextlib import ExitStack, suppress

import pytest

from samebits.transport import frames
from samebits.transport.addresses import address_of
from samebits.transport.mesh import PeerLost
from tests.transport.test_mesh import Network

SIZE = frames.HEADER_BYTES + len(b"first")


def tapped(stack, change):
    """Rank 0 sends two frames to rank 1, through a relay that can `change` them."""
    network = Network(stack, 2)
    receiver, real = network.start(1), network.addresses[1]
    front = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    network.addresses[1] = address_of(front)

    def relay():
        with suppress(OSError), front.accept()[0] as near, socket.create_connection(real) as far:
            for source, target, size in ((near, far, 88), (far, near, 80), (near, far, 32)):
                target.sendall(source.recv(size, socket.MSG_WAITALL))
            far.sendall(b"".join(change([near.recv(SIZE, socket.MSG_WAITALL) for _ in range(2)])))
            far.recv(1)

    threading.Thread(target=relay, daemon=True).start()
    sender = network.start(0)
    for payload in (b"first", b"other"):
        sender.send(1, 1, "x", [payload])
    return [receiver.receive(0, 1, "x").wait() for _ in range(2)]


def test_frames_pass_a_relay_that_changes_nothing():
    with ExitStack() as stack:
        assert tapped(stack, lambda sent: sent) == [b"first", b"other"]


@pytest.mark.parametrize("order", [(1, 0), (0, 0), (1, 1)])
def test_no_frame_can_be_moved_repeated_or_dropped(order):
    with ExitStack() as stack, pytest.raises(PeerLost, match="checksum"):
        tapped(stack, lambda sent: [sent[at] for at in order])


def test_a_frame_of_another_connection_is_refused():
    recorded = []
    with ExitStack() as stack:
        tapped(stack, lambda sent: recorded.extend(sent) or sent)
    with ExitStack() as stack, pytest.raises(PeerLost, match="checksum"):
        tapped(stack, lambda _: recorded)
