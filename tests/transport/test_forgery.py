"""Whoever can change the packets between two hosts, but lacks their secret, can't use them."""

import socket
import threading
from contextlib import ExitStack, suppress

import pytest

from samebits.transport import frames
from samebits.transport.addresses import address_of
from samebits.transport.mesh import PeerLost
from tests.transport.test_mesh import Network

SIZE = frames.HEADER_BYTES + len(b"first") + 16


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


def test_the_relay_sees_no_payload_and_no_size():
    recorded = []
    with ExitStack() as stack:
        tapped(stack, lambda sent: recorded.extend(sent) or sent)
    assert not any(clear in b"".join(recorded) for clear in (b"first", b"other", b"\5\0\0\0\0\0"))


def test_no_record_is_encrypted_as_another_though_the_key_changes(monkeypatch):
    monkeypatch.setattr(frames, "RECORDS_A_KEY", 3)
    monkeypatch.setattr(frames, "RECORD_BYTES", 32)
    zeros = [memoryview(bytes(32 * 20))]
    records = [each[-1] for each in frames.Cipher(bytes(32)).encrypt(frames.Tag(), zeros)]
    assert len({bytes(record[:32]) for record in records}) == 20
    with ExitStack() as stack:
        assert tapped(stack, lambda sent: sent) == [b"first", b"other"]


@pytest.mark.parametrize("order", [(1, 0, 2), (0, 0, 2), (0, 2)])
def test_no_record_of_a_frame_can_be_moved_repeated_or_dropped(order):
    with ExitStack() as stack:
        network = Network(stack, 2)
        receiver, sock = network.start(1), network.prove(1, 0)
        sent = network.frame(bytes(3 * frames.RECORD_BYTES), receiver._tag(1, "x"))
        size, start = frames.RECORD_BYTES + 16, frames.HEADER_BYTES
        with suppress(ConnectionError):
            sock.sendall(sent[:start] + b"".join(sent[start + at * size :][:size] for at in order))
        with pytest.raises(PeerLost, match="checksum"):
            receiver.receive(0, 1, "x").wait()
