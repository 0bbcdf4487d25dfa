"""A rank that is late keeps its links, and one that is cut off loses them."""

import ctypes
import socket
import struct
import time
from contextlib import ExitStack

import pytest

from samebits.transport import frames
from samebits.transport.mesh import PeerLost
from tests.processes import wait_for
from tests.transport.test_mesh import Network

TIMEOUT = 1.5
LATE = 7.0  # seconds: longer than a cut takes to be noticed
SIZE = 32 << 20  # more than two sockets hold
_ATTACH_FILTER, _DETACH_FILTER = 26, 27


@pytest.fixture
def pair():
    """Rank 0's mesh, and rank 1 as a socket and a listener that only the kernel serves."""
    with ExitStack() as stack:
        network = Network(stack, 2)
        mesh, sock = network.start(0, timeout=TIMEOUT), network.prove(0, 1)
        wait_for(lambda: mesh.connections, "the link")
        yield network, mesh, sock


def lose_packets(sock):
    """The kernel drops all that comes for this socket, and answers none of it."""
    program = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))  # return 0
    described = struct.pack("HP", 1, ctypes.addressof(program))
    sock.setsockopt(socket.SOL_SOCKET, _ATTACH_FILTER, described)


@pytest.mark.slow
@pytest.mark.parametrize("mute", [False, True], ids=["its window closes", "its socket is mute"])
def test_a_rank_that_reads_nothing_for_many_time_outs_keeps_its_link(pair, mute):
    """A socket is mute while its reader waits for a page inside `recv`."""
    network, mesh, sock = pair
    if mute:
        lose_packets(sock)
    sending = mesh.send(1, 1, "x", [bytes(SIZE)])
    time.sleep(LATE)
    assert not network.failures
    if mute:
        sock.setsockopt(socket.SOL_SOCKET, _DETACH_FILTER, 0)
    cipher, got = frames.Cipher(network.keys.receiving), bytearray(b"?" * SIZE)
    with sock.makefile("rb") as stream:
        header = cipher.decrypt_header(stream.read(frames.HEADER_BYTES), SIZE)
        for record in cipher.decrypt_payload(header, [memoryview(got)]):
            stream.readinto(record)
    assert got == bytes(SIZE)
    sending.wait()


@pytest.mark.slow
@pytest.mark.parametrize("size", [0, SIZE], ids=["idle", "busy"])
def test_a_cut_is_noticed(pair, size):
    network, mesh, sock = pair
    lose_packets(sock)
    lose_packets(network.listeners[1])
    if size:
        mesh.send(1, 1, "x", [bytes(size)])
    wait_for(lambda: network.failures, "the cut to be noticed")
    with pytest.raises(PeerLost, match="rank 1"):
        mesh.receive(1, 1, "x").wait()


@pytest.mark.slow
def test_a_cut_is_noticed_though_the_rank_was_late_before_it(pair):
    network, mesh, sock = pair
    lose_packets(sock)
    mesh.send(1, 1, "x", [bytes(SIZE)])
    network.listeners[1].settimeout(60)
    with network.listeners[1].accept()[0] as probe:
        lose_packets(network.listeners[1])
        lose_packets(probe)
        wait_for(lambda: network.failures, "the cut to be noticed")
    assert f"{network.addresses[1]} did not answer" in str(network.failures[0])


def test_a_links_own_time_out_is_endless_and_does_not_overflow(pair):
    """Linux takes it from a packet's age in 32 signed bits, and pacing can make that negative."""
    _, mesh, _ = pair
    (link,) = mesh._links.values()
    day = 86_400_000

    def time_out():
        return link._sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)

    wait_for(lambda: time_out() > day, "the link to take over its time-out")
    assert time_out() + day < 2**31


@pytest.mark.slow
def test_a_link_says_while_it_has_to_resend(pair):
    _, mesh, sock = pair
    notes = []
    mesh.note_resends = lambda *note: notes.append(note)
    lose_packets(sock)
    mesh.send(1, 1, "x", [b"small"])
    wait_for(lambda: (1, True) in notes, "a resend")
    sock.setsockopt(socket.SOL_SOCKET, _DETACH_FILTER, 0)
    wait_for(lambda: notes[-1] == (1, False), "its end")
