"""Meshes in threads of this process, and strangers on plain sockets that try to disturb them."""

import os
import random
import socket
import threading
from contextlib import ExitStack, closing, suppress

import numpy as np
import pytest

from samebits.system.loop import Loop
from samebits.transport import frames, link, window
from samebits.transport.addresses import LOOPBACK, Address, address_of, listen
from samebits.transport.mesh import Mesh, PeerLost, RankKeys
from samebits.transport.window import LEAST_BYTES, LEAST_FRAMES
from tests.processes import wait_for

SECRET = b"sixteen bytes ok"
KEYS = RankKeys.shared(64)


def credentials(rank):
    """What opens a connection to `rank`."""
    key = frames.derive_key(SECRET, f"generation 0 rank {rank}")
    return frames.Credentials(key, KEYS.pair)


def encrypted(cipher, tag, payload):
    return b"".join(map(b"".join, cipher.encrypt(tag, link.views([payload]))))


class Network:
    def __init__(self, stack, size):
        self._stack = stack
        self.listeners = [stack.enter_context(listen(Address(LOOPBACK, 0))) for _ in range(size)]
        self.addresses = [address_of(listener) for listener in self.listeners]
        self.failures = []

    def start(self, rank, secret=SECRET, **options):
        loop, over = Loop(), threading.Event()
        listener, fail = self.listeners[rank], self.failures.append
        options.setdefault("keys", RankKeys(KEYS.pair, KEYS.public[: len(self.addresses)]))
        mesh = Mesh(loop, rank, listener, self.addresses, secret, on_failure=fail, **options)
        thread = threading.Thread(target=loop.run, args=[over.is_set])
        thread.start()

        def stop():
            loop.soon(over.set)
            thread.join()

        mesh.stop = stop
        self._stack.enter_context(closing(loop))
        self._stack.callback(stop)
        return mesh

    def connect(self, rank):
        return self._stack.enter_context(socket.create_connection(self.addresses[rank], 60))

    def prove(self, rank, number, said=None):
        """A plain socket that has passed the handshake as rank `number`."""
        sock = self.connect(rank)

        def say(data):
            sock.sendall(data)
            if said is not None:
                said.append(data)

        for view in self.greet(credentials(rank), number, rank, say):
            sock.recv_into(view, 0, socket.MSG_WAITALL)
        return sock

    def greet(self, *arguments):
        self.keys = (yield from frames.greet(*arguments)).keys
        self._cipher = frames.Cipher(self.keys.sending)

    def frame(self, payload, tag=None):
        """The next one for the socket that last passed the handshake."""
        return encrypted(self._cipher, tag or frames.Tag(), payload)


@pytest.fixture
def network():
    with ExitStack() as stack:
        yield Network(stack, 3)


def heard(sock):
    """Everything that the other end says before it hangs up."""
    data = b""
    with suppress(ConnectionError):
        while chunk := sock.recv(4096):
            data += chunk
    return data


def talk(a, b):
    a.send(b.rank, 1, "hello", [b"still here"])
    return b.receive(a.rank, 1, "hello").wait() == b"still here"


@pytest.mark.parametrize("early", [False, True])
def test_bytes_are_gathered_and_scattered_across_any_boundaries(network, early):
    a, b = network.start(0), network.start(1)
    data = np.random.default_rng(0).integers(0, 256, 24 << 20, dtype=np.uint8)
    out = np.zeros_like(data)
    cuts = sorted(random.Random(1).sample(range(len(data)), 3000))
    called = []
    if early:
        a.send(1, 7, "x", np.split(data, [0, 0, *cuts[::2]])).wait()
        assert talk(a, b)
    transfer = b.receive(0, 7, "x", np.split(out, cuts[1::2]), lambda: called.append(out.tobytes()))
    if not early:
        a.send(1, 7, "x", np.split(data, [0, 0, *cuts[::2]]))
    transfer.wait()
    assert called == [data.tobytes()]


def test_frames_match_by_tag_and_keep_their_order_within_one(network):
    a, b = network.start(0), network.start(1)
    for step, op, text in [(1, "x", b"a"), (2, "x", b"b"), (1, "y", b""), (1, "x", b"d")]:
        a.send(1, step, op, [text])
    asked = [(1, "y"), (2, "x"), (1, "x"), (1, "x")]
    assert [b.receive(0, *tag).wait() for tag in asked] == [b"", b"b", b"a", b"d"]


def test_all_ranks_may_send_more_than_the_sockets_hold_before_any_receives(network):
    meshes = [network.start(rank) for rank in range(3)]
    pairs = [(a, b) for a in meshes for b in meshes if a is not b]
    sends = [a.send(b.rank, 1, "x", [bytes([a.rank]) * (16 << 20)]) for a, b in pairs]
    for transfer in sends:
        transfer.wait()
    assert all(b.receive(a.rank, 1, "x").wait() == bytes([a.rank]) * (16 << 20) for a, b in pairs)


@pytest.mark.parametrize("size", [1000, 100_000, 3 << 20])
def test_bulk_frames_all_arrive_though_no_receive_is_posted(network, size):
    meshes = [network.start(rank) for rank in range(3)]
    pairs = [(a, b) for a in meshes for b in meshes if a is not b]
    sends = [(a, b, step) for step in range(8 * LEAST_BYTES // size + 3) for a, b in pairs]

    def data(a, b, step):
        return bytes([a.rank, b.rank, *divmod(step, 256)]) * (size // 4)

    for transfer in [a.send(b.rank, n, "x", [data(a, b, n)], bulk=True) for a, b, n in sends]:
        transfer.wait()
    assert all(b.receive(a.rank, n, "x").wait() == data(a, b, n) for a, b, n in sends)


@pytest.mark.parametrize("dies", [False, True])
def test_a_late_peer_holds_up_bulk_frames_for_all_and_no_others(network, dies):
    a, c = network.start(0), network.start(2)
    for _ in range(LEAST_FRAMES):
        a.send(1, 1, "x", [bytes(LEAST_BYTES)], bulk=True)
    held = a.send(2, 1, "x", [b"bulk"], bulk=True)
    assert talk(a, c) and not held.done
    if dies:
        network.listeners[1].close()
        with pytest.raises(PeerLost, match="Lost rank 1"):
            held.wait()
    else:
        network.start(1)
        assert c.receive(0, 1, "x").wait() == b"bulk"


def test_acks_open_the_window_and_bring_the_kernel_s_round_trip(network, monkeypatch):
    monkeypatch.setattr(window, "SLACK_SECONDS", 60)  # so that none is late on a busy machine
    a, round_trips = network.start(0), []
    ack = a._window.ack

    def noting(peer, now, round_trip):
        round_trips.append(round_trip)
        ack(peer, now, round_trip)

    a._window.ack = noting
    sends = [a.send(1, step, "x", [bytes(LEAST_BYTES)], bulk=True) for step in range(100)]
    network.start(1)
    wait_for(lambda: all(each.done for each in sends), "the sends", 60)
    assert a._window.size > 8 * LEAST_BYTES
    assert 0 < round_trips[-1] < 0.001  # the least of all packets', which needs no core of ours


def test_only_ranks_that_talk_connect(network):
    a, b, c = (network.start(rank) for rank in range(3))
    assert talk(a, b) and talk(b, a)
    assert [mesh.connections for mesh in (a, b, c)] == [1, 1, 0]


def test_a_frame_of_the_wrong_size_is_not_delivered(network):
    a, b = network.start(0), network.start(1)
    a.send(1, 1, "x", [b"12345"])
    assert talk(a, b)
    with pytest.raises(PeerLost, match=r"rank 0: it sent x .* 5 bytes in place of 4"):
        b.receive(0, 1, "x", [room := bytearray(4)]).wait()
    assert room == bytes(4)


def test_a_lost_peer_is_named_in_every_transfer(network):
    a = network.start(0)
    waiting = a.receive(2, 1, "x")
    network.prove(0, 1).close()
    for transfer in (lambda: waiting, lambda: a.send(2, 1, "x", [b"x"])):
        with pytest.raises(PeerLost, match="Lost rank 1: the connection was closed"):
            transfer().wait()
    assert wait_for(lambda: network.failures)[0].rank == 1


def test_a_peer_that_is_gone_is_named_with_its_address(network):
    network.listeners[1].close()
    with pytest.raises(PeerLost, match=f"rank 1: can't connect to {network.addresses[1]}"):
        network.start(0).send(1, 1, "x", [b"x"]).wait()


def test_a_dialer_waits_for_a_peer_that_is_a_generation_behind(network):
    old, a = network.start(1, generation=1), network.start(0, generation=2)
    transfer = a.send(1, 1, "x", [b"new"])
    threading.Event().wait(4 * link.REDIAL_SECONDS)
    old.stop()
    assert old.connections == 0 and not transfer.done
    assert network.start(1, generation=2).receive(0, 1, "x").wait() == b"new"


def test_a_dialer_tries_again_if_a_stopped_generation_took_its_connection(network):
    network.start(0, timeout=0.2).send(1, 1, "x", [b"new"])
    with network.listeners[1].accept()[0]:
        transfer = network.start(1).receive(0, 1, "x")
        wait_for(lambda: transfer.done)
    assert transfer.wait() == b"new" and not network.failures


def test_another_secret_gets_nothing_through(network):
    a, b = network.start(0, b"another secret!!", timeout=0.3), network.start(1)
    with pytest.raises(PeerLost, match="did not accept the run's secret"):
        a.send(1, 1, "x", [b"x"]).wait()
    assert b.received_bytes == 0
    assert talk(network.start(2), b)


@pytest.mark.parametrize(
    "noise",
    [b"", b"GET / HTTP/1.1\r\n\r\n", b"\xff" * 88, bytes(1 << 16), os.urandom(1 << 16)],
    ids=len,
)
def test_garbage_gets_no_answer_and_disturbs_nothing(network, noise):
    a, b = network.start(0), network.start(1)
    stranger = network.connect(1)
    with suppress(OSError):
        stranger.sendall(noise)
        stranger.shutdown(socket.SHUT_WR)
    assert heard(stranger) == b""
    assert talk(a, b) and not network.failures


def test_a_recorded_handshake_cant_be_played_again(network):
    b, said = network.start(1), []
    network.prove(1, 0, said)
    stranger = network.connect(1)
    stranger.sendall(b"".join(said) + network.frame(b"forged"))
    assert len(heard(stranger)) <= 80
    assert b.received_bytes == 0 and not network.failures


def test_idle_strangers_are_bounded_in_number_and_time(network, monkeypatch):
    monkeypatch.setattr(link, "MAX_STRANGERS", 8)
    a, b = network.start(0), network.start(1, timeout=3600)
    strangers = [network.connect(1) for _ in range(40)]
    assert talk(a, b)
    assert [heard(stranger) for stranger in strangers[:32]] == [b""] * 32
    network.start(2, timeout=0.1)
    assert heard(network.connect(2)) == b""
    assert not network.failures


def test_a_flood_of_strangers_doesnt_push_out_a_peer_in_mid_proof(network, monkeypatch):
    monkeypatch.setattr(link, "MAX_STRANGERS", 4)
    b, sock = network.start(1), network.connect(1)
    for view in network.greet(credentials(1), 0, 1, sock.sendall):
        sock.recv_into(view, 0, socket.MSG_WAITALL)
        strangers = [network.connect(1) for _ in range(10)]
        assert heard(strangers[0]) == b""
    sock.sendall(network.frame(b"in time", b._tag(0, "x")))
    wait_for(lambda: b.received_bytes, "the frame", 30)


def test_a_peer_that_is_starved_in_mid_proof_keeps_its_link(network):
    b, sock = network.start(1, timeout=1), network.connect(1)
    for view in network.greet(credentials(1), 0, 1, sock.sendall):
        assert sock.recv_into(view, 0, socket.MSG_WAITALL)
        assert heard(network.connect(1)) == b""  # so a time-out has passed
    sock.sendall(network.frame(b"late", b._tag(0, "x")))
    wait_for(lambda: b.received_bytes, "the frame", 30)


@pytest.mark.slow
def test_a_peer_that_never_ends_its_proof_is_dropped_in_the_end(network):
    network.start(1, timeout=0.05)

    def answered():  # On a busy machine the first message can be too late for so short a time-out.
        sock = network.connect(1)
        with suppress(ConnectionError):
            next(frames.greet(credentials(1), 0, 1, sock.sendall))
            return sock.recv(1024) and sock

    assert heard(wait_for(answered, "an answer", 30)) == b""
    assert not network.failures


def test_a_dialer_that_is_starved_between_two_hang_ups_dials_again(network):
    transfer = network.start(0, timeout=0.1).send(1, 1, "x", [b"late"])
    for _ in range(2):
        with network.listeners[1].accept()[0]:
            threading.Event().wait(0.2)
    b = network.start(1)
    transfer.wait()
    assert b.receive(0, 1, "x").wait() == b"late"


@pytest.mark.parametrize("bit", range(0, 8 * (frames.HEADER_BYTES + 8 + 16), 29))
def test_a_flipped_bit_anywhere_in_a_frame_is_caught(network, bit):
    b = network.start(1)
    transfer, sock = b.receive(0, 0, "x", [bytearray(8)]), network.prove(1, 0)
    damaged = bytearray(network.frame(b"8 bytes!", b._tag(0, "x")))
    damaged[bit // 8] ^= 1 << bit % 8
    sock.sendall(damaged)
    with pytest.raises(PeerLost, match="failed its checksum"):
        transfer.wait()


def test_an_ack_that_nothing_asked_for_is_refused(network):
    transfer = network.start(1).receive(0, 0, "x")
    network.prove(1, 0).sendall(network.frame(b"", frames.Tag(operation=0)))
    with pytest.raises(PeerLost, match="an ack that nothing had asked for"):
        transfer.wait()


def test_a_frame_of_another_generation_is_refused(network):
    transfer = network.start(1).receive(0, 0, "x")
    network.prove(1, 0).sendall(network.frame(b"x", frames.Tag(generation=9)))
    with pytest.raises(PeerLost, match="a frame of generation 9"):
        transfer.wait()


def test_an_oversized_frame_is_refused_from_its_header(network):
    b = network.start(1)
    b.limit = 100
    transfer = b.receive(0, 0, "x")
    network.prove(1, 0).sendall(network.frame(bytes(101))[: frames.HEADER_BYTES])
    with pytest.raises(PeerLost, match="101 bytes is over the limit of 100"):
        transfer.wait()


@pytest.mark.parametrize("ahead", [1, frames.HEADER_BYTES, frames.HEADER_BYTES + 1, 100, 1 << 15])
def test_frames_that_come_together_are_told_apart_wherever_a_read_ends(network, monkeypatch, ahead):
    monkeypatch.setattr(link, "_READ_AHEAD", ahead)
    b, chance = network.start(1), random.Random(0)
    payloads = [chance.randbytes(size) for size in (0, 1, 52, 0, 0, 4, 99, 40_000, 7, 300)]
    rooms = [[bytearray(len(x) // 3), bytearray(len(x) - len(x) // 3)] for x in payloads]
    transfers = [b.receive(0, 0, "x", room) for room in rooms]
    network.prove(1, 0).sendall(b"".join(network.frame(each, b._tag(0, "x")) for each in payloads))
    transfers[-1].wait()
    assert [b"".join(room) for room in rooms] == payloads


def test_nothing_is_delivered_from_behind_a_damaged_frame(network):
    b, sock = network.start(1), network.prove(1, 0)
    behind, damaged = b.receive(0, 0, "y"), bytearray(network.frame(b"bytes", b._tag(0, "x")))
    damaged[-1] ^= 1
    sock.sendall(damaged + network.frame(b"sound", b._tag(0, "y")))
    with pytest.raises(PeerLost, match="checksum"):
        behind.wait()
    assert b.received_bytes == len(b"bytes")
