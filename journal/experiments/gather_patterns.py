"""Ways to bring every host's part of each bucket to every other host, over a real link.

    python journal/experiments/gather_patterns.py INDEX NAMES MBIT BUCKETS BUCKET_BYTES PATTERN...

Run it on each host, with its index in the comma-separated NAMES. A pattern is a function below and
its arguments, as `acknowledged:4`. The first host prints how late a forward pass would be that uses
buckets at the link's rate, and what TCP sent again.
"""

import json
import socket
import sys
import threading
import time
from collections import Counter, deque
from functools import partial
from itertools import product
from pathlib import Path
from statistics import median

from samebits.transport import window
from samebits.transport.addresses import Address
from samebits.transport.loop import Loop
from samebits.transport.mesh import Mesh

PORT, ROUNDS = 7300, 5
COUNTERS = ("RetransSegs",)


class Round:
    def __init__(self, mesh, hosts, number, parts):
        self.mesh, self.me, self.hosts, self.number = mesh, mesh.rank, hosts, number
        self.parts, self.buckets = parts, range(len(parts))
        self.arrived = [0.0] * len(parts)
        self.transfers = [[] for _ in parts]

    def peer(self, distance):
        return (self.me + distance) % self.hosts

    def others(self):
        return [self.peer(distance) for distance in range(1, self.hosts)]

    def expect(self, peer, bucket, owners, then=None):
        def arrived():
            self.arrived[bucket] = time.monotonic()
            if then:
                then()

        buffers = [self.parts[bucket][owner] for owner in owners]
        transfer = self.mesh.receive(peer, self.number, f"{bucket} {owners[0]}", buffers, arrived)
        self.transfers[bucket].append(transfer)
        return transfer

    def send(self, peer, bucket, owners):
        buffers = [self.parts[bucket][owner] for owner in owners]
        self.mesh.send(peer, self.number, f"{bucket} {owners[0]}", buffers)

    def wait(self, bucket):
        for transfer in self.transfers[bucket]:
            transfer.wait()


def in_step(it, ahead):
    """Straight to every host, once all of the bucket `ahead` earlier has come."""
    for bucket in it.buckets:
        for peer in it.others():
            it.expect(peer, bucket, [peer])
    yield
    for bucket in it.buckets:
        if bucket >= ahead:
            it.wait(bucket - ahead)
        for peer in it.others():
            it.send(peer, bucket, [it.me])


def acknowledged(it, most):
    """Straight to every host, with at most `most` messages that haven't been acknowledged."""
    room = threading.Semaphore(most)
    for bucket in it.buckets:
        for peer in it.others():
            it.expect(peer, bucket, [peer], partial(it.mesh.send, peer, it.number, "got", []))
            it.mesh.receive(peer, it.number, "got", [], room.release)
    yield
    for bucket in it.buckets:
        for peer in it.others():
            room.acquire()
            it.send(peer, bucket, [it.me])


def sliding(it, most):
    """As `acknowledged`, but at most `most` messages beyond the oldest that hasn't been."""
    receipts = []
    for bucket in it.buckets:
        for peer in it.others():
            it.expect(peer, bucket, [peer], partial(it.mesh.send, peer, it.number, "got", []))
            receipts.append(it.mesh.receive(peer, it.number, "got", []))
    yield
    for index, (bucket, peer) in enumerate(product(it.buckets, it.others())):
        if index >= most:
            receipts[index - most].wait()
        it.send(peer, bucket, [it.me])


def library(it, slack_ms, least_kb, receipt_kb, gain_percent):
    """Straight to every host, through the library's window."""
    window.SLACK_SECONDS, window.GAIN = slack_ms / 1000, gain_percent / 100
    window.LEAST_BYTES, window.RECEIPT_BYTES = least_kb << 10, receipt_kb << 10
    for bucket in it.buckets:
        for peer in it.others():
            it.expect(peer, bucket, [peer])
    yield
    for bucket in it.buckets:
        for peer in it.others():
            it.mesh.send(peer, it.number, f"{bucket} {it.me}", [it.parts[bucket][it.me]], bulk=True)


def clocked(it, most):
    """Straight to every host, at most `most` messages ahead of the number that has come."""
    room = threading.Semaphore(most)
    for bucket in it.buckets:
        for peer in it.others():
            it.expect(peer, bucket, [peer], room.release)
    yield
    for bucket in it.buckets:
        for peer in it.others():
            room.acquire()
            it.send(peer, bucket, [it.me])


def ring(it, ahead):
    """Each part is passed on to the next host. A host adds its own as earlier buckets end."""
    for bucket in it.buckets:
        for back in range(1, it.hosts):
            owners = [it.peer(-back)]
            onward = partial(it.send, it.peer(1), bucket, owners) if back < it.hosts - 1 else None
            it.expect(it.peer(-1), bucket, owners, onward)
    yield
    for bucket in it.buckets:
        if bucket >= ahead:
            it.wait(bucket - ahead)
        it.send(it.peer(1), bucket, [it.me])


def doubling(it, ahead):
    """Bruck's gather: in each round a host passes on all that it has, twice as far."""
    distances = [1 << power for power in range((it.hosts - 1).bit_length())]
    came = [set() for _ in it.buckets]
    due = [deque(distances) for _ in it.buckets]
    lock = threading.Lock()

    def owners(first, distance):
        return [it.peer(first - back) for back in range(min(distance, it.hosts - distance))]

    def advance(bucket, distance):
        with lock:
            came[bucket].add(distance)
            while due[bucket] and due[bucket][0] // 2 in came[bucket]:
                far = due[bucket].popleft()
                it.send(it.peer(far), bucket, owners(0, far))

    for bucket in it.buckets:
        for far in distances:
            it.expect(it.peer(-far), bucket, owners(-far, far), partial(advance, bucket, far))
    yield
    for bucket in it.buckets:
        if bucket >= ahead:
            it.wait(bucket - ahead)
        advance(bucket, 0)


def counters():
    rows = [*Path("/proc/net/netstat").read_text().splitlines()]
    rows += Path("/proc/net/snmp").read_text().splitlines()
    found = Counter()
    for names, values in zip(rows[::2], rows[1::2], strict=True):
        pairs = zip(names.split(), values.split(), strict=True)
        found.update({name: int(value) for name, value in pairs if name in COUNTERS})
    return found


def gather(mesh, hosts, value):
    """Everyone's value, on the first host. The others wait until it has them."""
    if mesh.rank:
        mesh.send(0, 0, "value", [json.dumps(value).encode()])
        return mesh.receive(0, 0, "go").wait() and None
    values = [json.loads(mesh.receive(peer, 0, "value").wait()) for peer in range(1, hosts)]
    for peer in range(1, hosts):
        mesh.send(peer, 0, "go", [b""]).wait()
    return [value, *values]


def main(index, names, mbit, buckets, size, *patterns):
    addresses = [Address(socket.gethostbyname(name), PORT) for name in names.split(",")]
    hosts, loop = len(addresses), Loop()
    mesh = Mesh(loop, int(index), socket.create_server(("", PORT), backlog=512), addresses, b"")
    threading.Thread(target=loop.run, daemon=True).start()
    sys.setswitchinterval(0.001)
    time.sleep(3)
    parts = [[bytearray(int(size) // hosts) for _ in range(hosts)] for _ in range(int(buckets))]
    each = 8 * len(parts[0][0]) * (hosts - 1) / float(mbit) / 1e6
    results = {pattern: [] for pattern in patterns}
    for number, pattern in enumerate(patterns * (1 + ROUNDS), 1):
        name, *arguments = pattern.split(":")
        it = Round(mesh, hosts, number, parts)
        steps = globals()[name](it, *map(int, arguments))
        next(steps)
        gather(mesh, hosts, None)
        before, began, cpu = counters(), time.monotonic(), time.process_time()
        next(steps, None)
        for bucket in it.buckets:
            it.wait(bucket)
        late = max(at - began - bucket * each for bucket, at in enumerate(it.arrived))
        ours = max(it.arrived) - began, late, time.process_time() - cpu
        ours += mesh._window.size / 1024, 1000 * max(k.round_trip for k in mesh._links.values())
        gather(mesh, hosts, None)
        results[pattern].append(gather(mesh, hosts, [*ours, counters() - before]))
    if mesh.rank == 0:
        print(f"The link needs {each * len(parts):.2f} s. Counts are for one host and round.")
        for pattern, (_, *rounds) in results.items():
            took, late, cpu, size, trip = (
                sorted(max(host[column] for host in each) for each in rounds) for column in range(5)
            )
            counts = sum((Counter(host[-1]) for each in rounds for host in each), Counter())
            print(
                f"{pattern:22} {median(took):.2f} s, late {median(late):.2f} "
                f"({late[0]:.2f} to {late[-1]:.2f}), CPU {median(cpu):.2f}, "
                f"window {median(size):.0f} KiB, round trip {median(trip):.1f} ms;",
                *(f"{name} {counts[name] / hosts / ROUNDS:.0f}" for name in COUNTERS),
            )
    time.sleep(1)


if __name__ == "__main__":
    main(*sys.argv[1:])
