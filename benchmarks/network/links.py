"""What a byte and a message cost on a link: two processes on loopback, each on a core of its own.

From the repository's root: python -m benchmarks.network.links [socket|mesh|peers ...]
`socket` is the roofline: the same bytes through a plain socket, with no frames and no cipher.
"""

import os
import socket
import sys
import threading
import time

import numpy as np

from samebits.system import pages
from samebits.system.loop import Loop
from samebits.transport.addresses import LOOPBACK, Address, address_of, listen
from samebits.transport.key_pairs import KeyPair
from samebits.transport.mesh import Mesh, RankKeys

SIZES = 256, 160 << 10, 8 << 20
MEMORY = 256 << 20  # more than the caches hold
SECRET, PAIR = b"secret", KeyPair(bytes(32))
KEYS = RankKeys.shared(2)


def plain_socket(side, listeners, payloads):
    if side == 0:
        sock = socket.create_connection(address_of(listeners[1]))
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for payload in payloads:
            sock.sendall(payload)
        sock.recv(1)
    else:
        sock = listeners[1].accept()[0]
        for payload in payloads:
            sock.recv_into(payload, 0, socket.MSG_WAITALL)
        sock.send(b"!")


def mesh(side, listeners, payloads):
    loop = Loop()
    addresses = [*map(address_of, listeners)]
    ours = Mesh(loop, side, listeners[side], addresses, SECRET, keys=KEYS, loopback=True)
    threading.Thread(target=loop.run, daemon=True).start()
    if side == 0:
        ours.receive(1, 0, "ready").wait()
        for payload in payloads:
            ours.send(1, 0, "x", [payload]).wait()
        ours.receive(1, 0, "done").wait()
    else:
        posted = [ours.receive(0, 0, "x", [payload]) for payload in payloads]
        ours.send(0, 0, "ready", [])
        posted[-1].wait()
        ours.send(0, 0, "done", []).wait()


def peers(side, listeners, payloads):
    from samebits.transport.peers import Peers  # so that `mesh` can time earlier releases

    loop, done = Loop(), []

    def answer(host, header, payload, send):
        send(b"done", [])
        loop.soon(lambda: done.append(1))

    ours = Peers(loop, listeners[side], str(side), SECRET, PAIR, 0, 60, answer)
    ours.set_members({str(n): (address_of(each), PAIR.public) for n, each in enumerate(listeners)})
    for payload in payloads if side == 0 else ():
        ours.request(
            "1", b"x", lambda x=payload: [x], len(payload), lambda *_: done.append(1), quit
        )
    loop.run(lambda: len(done) == len(payloads))


def measure(way, size):
    """The seconds in all, and each side's CPU seconds."""
    count = min(20_000, (2 << 30) // size)
    listeners = [listen(Address(LOOPBACK, 0)) for _ in range(2)]
    (results, report), (gate, opened) = os.pipe(), socket.socketpair()
    for side, core in enumerate(sorted(os.sched_getaffinity(0))[-2:]):
        if os.fork() == 0:
            os.sched_setaffinity(0, [core])
            pages.release_freed_buffers()
            memory = np.ones(MEMORY, np.uint8)
            payloads = [memory[n * size % (MEMORY - size) :][:size] for n in range(count)]
            (gate, opened)[side].send(b"!")
            (gate, opened)[side].recv(1)
            began, cpu = time.perf_counter(), time.process_time()
            way(side, listeners, payloads)
            os.write(
                report, np.array([side, time.perf_counter() - began, time.process_time() - cpu])
            )
            os._exit(0)
    (_, seconds, sending), (_, _, receiving) = sorted(
        np.frombuffer(os.read(results, 24)).tolist() for _ in range(2)
    )
    os.wait(), os.wait()
    each = f"{sending / count * 1e6:8.1f} + {receiving / count * 1e6:6.1f} us a message"
    per_byte = (
        f"{sending / count / size * 1e9:6.2f} + {receiving / count / size * 1e9:5.2f} ns a byte"
    )
    print(f"{way.__name__:12} {size:8} {count * size / seconds / 1e9:6.2f} GB/s {each} {per_byte}")


if __name__ == "__main__":
    ways = {"socket": plain_socket, "mesh": mesh, "peers": peers}
    for name in sys.argv[1:] or ways:
        for size in SIZES:
            measure(ways[name], size)
