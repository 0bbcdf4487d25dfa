"""One step's frames and differences among 64 hosts, through the real `Peers`, on made-up links.

From the repository's root: python journal/experiments/late_frames.py [NAME=VALUE ...]
Time is simulated. Each host sends and receives at its own rate, a chunk of each link in turn.
The names are those of this file's constants, or of a module of the transport, as peers.PEER_BYTES.
"""

import heapq
import inspect
import itertools
import math
import mmap
import random
import sys
from collections import deque
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from samebits.fleet.messages import Serial
from samebits.fleet.table.owners import Owners
from samebits.job import load
from samebits.optim.state_shards import shards_of
from samebits.transport import chunks, intake, peers
from samebits.transport.frames import Header

HOSTS, SEEDS = 64, 3
RATE, SLOW_HOSTS, SLOW_RATES = 350e6, 4, (80e6, 190e6)  # bytes a second, each way
LATENCY, WINDOW = 0.001, 1  # chunks that a link has on its way
ADDING = 0.025e-6  # seconds for a byte of a frame, times the host's rate over a million
FRAME, DIFFERENCE = 0.6, 0.35  # bytes for each value
BACKWARD, SPREAD = 8.0, 2.5  # seconds: of a leaf's frames, and the deviation of leaves' ends
UPDATES = 3.0, 5.0  # the seconds between which owners prepare the other step's shards
CHECKED_AFTER = 0.4  # the part of a leaf's values whose frames are let go together
SHUFFLED = 0  # whether each difference goes to the hosts in an order of its own
RANKED = 1  # whether differences go before frames
MEMORY = memoryview(mmap.mmap(-1, 1 << 28))


class Loop:
    def __init__(self):
        self.now, self._timers, self._order = 0.0, [], itertools.count()

    def later(self, seconds, callback):
        heapq.heappush(self._timers, (self.now + seconds, next(self._order), callback))

    def soon(self, callback):
        self.later(0, callback)

    def run(self, until):
        while not until():
            self.now, _, callback = heapq.heappop(self._timers)
            callback()


class Way:
    """One direction of a host's link."""

    def __init__(self, loop, rate):
        self._loop, self._rate, self._free = loop, rate, 0.0

    def carry(self, nbytes, then):
        self._free = max(self._free, self._loop.now) + nbytes / self._rate
        self._loop.later(self._free - self._loop.now, then)


class Link:
    def __init__(self, loop, host, peer=0):
        self._loop, self._host, self.peer, self.peer_key = loop, host, peer, b""
        self._frames, self._sent, self.received_bytes = deque(), None, 0

    @property
    def idle(self):
        return sum(each.size > 1 << 16 for each in self._frames) < WINDOW

    def dial(self, address, _, number, timeout):
        self._other = Link(self._loop, address, number)
        self._other._other = self
        address.welcome(self._other)

    def send(self, tag, parts, sent):
        self._frames.append(frame := SimpleNamespace(tag=tag, size=sum(map(len, parts)), here=0))
        came = partial(self._loop.later, LATENCY, partial(self._came, frame))
        if frame.size > 1 << 16:
            self._host.out.carry(
                frame.size, partial(self._other._host.into.carry, frame.size, came)
            )
        else:
            came()
        if self.idle:
            sent()
        else:
            self._sent = sent

    def _came(self, frame):
        frame.here = 1
        while self._frames and self._frames[0].here:
            frame, other = self._frames.popleft(), self._other
            other.received_bytes += 1 + frame.size
            other.receiver.frame(other, Header(frame.tag, frame.size))[1]()
        if self.idle and (sent := self._sent):
            self._sent = None
            sent()


class Makers:
    def __init__(self, *_):
        pass

    def submit(self, work):
        (future := Future()).set_result(work())
        return future


def listener(loop, host, credentials, timeout, welcome):
    host.welcome = welcome
    return host


def run(shards, owners, seed):
    draw, loop, left = random.Random(seed), Loop(), [0]
    slow = draw.sample(range(HOSTS), SLOW_HOSTS)
    rates = [draw.uniform(*SLOW_RATES) if at in slow else RATE for at in range(HOSTS)]
    ways = [SimpleNamespace(out=Way(loop, x), into=Way(loop, x)) for x in rates]
    hosts, ends, last = [], {}, {}

    def on_request(rate, host, header, payload, answer):
        loop.later(len(payload) * ADDING * 1e6 * 20 / rate, partial(answer, b"", []))

    def ask(source, target, nbytes, key, rank):
        def answered(*_):
            left[0] -= 1
            last[key] = loop.now

        ranks = {"rank": rank * RANKED} if takes_ranks else {}
        payload = lambda: [MEMORY[:nbytes]]  # noqa: E731
        hosts[source].request(str(target), b"", payload, nbytes, answered, quit, **ranks)

    def at(seconds, *request):
        left[0] += 1
        loop.later(seconds, partial(ask, *request))

    takes_ranks = "rank" in inspect.signature(peers.Peers.request).parameters
    for number, rate in enumerate(rates):
        asked = partial(on_request, rate)
        hosts.append(peers.Peers(loop, ways[number], str(number), b"", None, 0, 60, asked))
        hosts[-1].set_members({str(n): (way, b"") for n, way in enumerate(ways)})
    values = sum(shard.size for shard in shards)
    for host in range(HOSTS):
        ends[host] = end = BACKWARD + SPREAD * (2 + min(max(draw.gauss(0, 1), -2), 2.5))
        made = 0
        for shard in reversed(shards):
            made += shard.size / values
            part = min(math.ceil(made / CHECKED_AFTER) * CHECKED_AFTER, 1)
            nbytes = int(shard.size * (FRAME if shard.number > 20 else FRAME / 10))
            at(end - BACKWARD * (1 - part), host, owners[shard.number], nbytes, host, 1)
    prepared, whens = 0.0, [2 * SPREAD + draw.uniform(*UPDATES) for _ in shards]
    for shard in shards if DIFFERENCE else ():
        prepared = max(prepared, when := whens[shard.number])
        for host in draw.sample(range(HOSTS), HOSTS) if SHUFFLED else range(HOSTS):
            at(when, owners[shard.number], host, int(DIFFERENCE * shard.size), -1 - host, 0)
    loop.run(lambda: not left[0])
    lags = [last[host] - end for host, end in ends.items()]
    weights = [last.get(-1 - host, 0) - prepared for host in range(HOSTS)]
    whole = max(last[host] for host in ends) - max(ends.values())
    return np.median(lags), max(lags), whole, np.median(weights), max(weights)


def main():
    for setting in sys.argv[1:]:
        name, value = setting.split("=")
        module, _, name = name.rpartition(".")
        (vars({"peers": peers, "intake": intake}[module]) if module else globals())[name] = eval(
            value
        )
    peers.Link, peers.Listener, peers.ThreadPoolExecutor = Link, listener, Makers
    chunks.CHUNK_BYTES = 2 << 20  # which saves time here
    chunks.recycling = SimpleNamespace(empty=lambda n: SimpleNamespace(data=MEMORY[:n]))
    keys = ["train.batch=63", "train.gradients=integer", "train.delay=1", "optimizer.kind=muon"]
    spec = load(Path("benchmarks/target.toml"), keys)[0].spec
    owners = Owners(spec, Serial)
    owners.replace_the_gone({str(host): 1 for host in range(HOSTS)}, bool, bool)
    found = [run(shards_of(spec), [int(x.host) for x in owners.of], x) for x in range(SEEDS)]
    names = "usual leaf", "latest leaf", "totals", "usual weights", "last weights"
    means = zip(names, np.mean(found, 0), strict=True)
    print(*(f"{name} {seconds:.1f}" for name, seconds in means), sys.argv[1:], sep="; ")


if __name__ == "__main__":
    main()
