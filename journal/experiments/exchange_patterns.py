"""Four ways to sum one bucket of gradients over hosts, on the library's own sockets.

    python journal/experiments/exchange_patterns.py ELEMENTS LEAVES HOSTS...

`direct` is what samebits does. `butterfly` and `ring` keep the same tree, and must give the same
bytes. `fixed_point` is order-free: it rounds each leaf to a 64-bit integer, and so gives others.
A host is one process. Each ends with its own part of the sum. Only the exchange is timed.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import sys
import time
from itertools import zip_longest
from statistics import median

import numpy as np

from samebits.arithmetic import kernels, tree
from samebits.arithmetic.tree import Span
from samebits.parallel import local
from samebits.parallel.layout import Layout
from samebits.parallel.shares import Shares

ROUNDS = 9
SCALE = 2.0**40  # room for sums up to 2^23, in steps of 2^-40


class Host:
    def __init__(self, mesh, hosts, leaves, elements):
        self.mesh, self.me, self.hosts, self.elements = mesh, mesh.rank, hosts, elements
        self.root = Span(0, leaves)
        self.held = Shares(Layout((1,) * hosts, 1, (1,) * hosts, 1), leaves).subtrees
        self.base = np.random.default_rng(0).normal(size=elements).astype(np.float32)
        self.values = {node: self.subtree(node) for node in self.held[self.me]}
        self.integers = np.zeros(elements, np.int64)
        for node in self.held[self.me]:
            for leaf in range(*node):
                self.integers += np.rint(self.subtree(Span(leaf, leaf + 1)) * SCALE).astype(int)
        self.buffers, self.messages = {}, 0

    def subtree(self, span):
        if span.size == 1:
            return np.roll(self.base, 7919 * span.lo)
        left, right = span.halves()
        return self.subtree(left) + self.subtree(right)

    def part(self, index, parts):
        return slice(index * self.elements // parts, (index + 1) * self.elements // parts)

    def buffer(self, key, part, dtype=np.float32):
        """Reused between rounds, as the library's are."""
        if key not in self.buffers:
            self.buffers[key] = np.empty(part.stop - part.start, dtype)
        return self.buffers[key]

    def trade(self, turn, op, outgoing, incoming):
        transfers = [self.mesh.receive(peer, turn, op, each) for peer, each in incoming.items()]
        transfers += [self.mesh.send(peer, turn, op, each) for peer, each in outgoing.items()]
        self.messages += len(outgoing)
        for transfer in transfers:
            transfer.wait()

    def joined(self, key, values, part):
        """The values, with siblings added."""
        result = {}
        for node in tree.join(self.root, values):
            inside = sorted(span for span in values if node.lo <= span.lo < node.hi)
            result[node] = values[inside[0]]
            if len(inside) > 1:
                result[node] = self.buffer((key, node), part)
                kernels.add(result[node], [values[s] for s in inside], tree.merges(node, inside))
        return result

    def nodes_of(self, hosts):
        return tree.join(self.root, [node for host in hosts for node in self.held[host]])

    def others(self):
        return [(self.me + turn) % self.hosts for turn in range(1, self.hosts)]


def direct(host, turn):
    mine = host.part(host.me, host.hosts)
    values = {n: host.buffer(("direct", n), mine) for p in host.others() for n in host.held[p]}
    outgoing = {
        peer: [value[host.part(peer, host.hosts)] for value in host.values.values()]
        for peer in host.others()
    }
    host.trade(turn, "d", outgoing, {p: [values[n] for n in host.held[p]] for p in outgoing})
    values |= {node: value[mine] for node, value in host.values.items()}
    return mine, host.joined("direct sum", values, mine)[host.root]


def ring(host, turn):
    """Each part goes once round, and carries every subtree that can't be added yet."""
    carried = {}
    for hop in range(1, host.hosts + 1):
        part = host.part((host.me - hop) % host.hosts, host.hosts)
        passed = [(host.me - back) % host.hosts for back in range(1, hop)]
        values = {node: host.buffer(("ring", hop, node), part) for node in host.nodes_of(passed)}
        if hop > 1:
            outgoing = {(host.me + 1) % host.hosts: list(carried.values())}
            host.trade(turn, f"r{hop}", outgoing, {passed[0]: list(values.values())})
        values |= {node: value[part] for node, value in host.values.items()}
        carried = host.joined(("ring sum", hop), values, part)
    return part, carried[host.root]


def butterfly(host, turn, group=None):
    """Each half of the hosts spreads its own sum over itself, and then the halves trade parts."""
    if group is None:
        part, values = butterfly(host, turn, Span(0, host.hosts))
        return part, values[host.root]
    if group.size == 1:
        return host.part(0, 1), host.values
    (ours,) = [half for half in group.halves() if half.lo <= host.me < half.hi]
    had, values = butterfly(host, turn, ours)
    parts = parts_of(host, group)
    mine, outgoing, incoming, gathered = parts[host.me], {}, {}, {}
    for half in group.halves():
        nodes = host.nodes_of(range(*half))
        gathered |= {node: host.buffer(("butterfly", group, node), mine) for node in nodes}
        for peer, theirs in parts_of(host, half).items():
            if peer != host.me and (shared := overlap(theirs, mine)):
                incoming[peer] = [gathered[node][shared] for node in nodes]
    for peer, theirs in parts.items():
        if shared := overlap(theirs, had):
            outgoing[peer] = [value[shared] for value in values.values()]
    for node, kept in zip(values, outgoing.pop(host.me, ()), strict=False):
        if len(kept) == len(gathered[node]):
            gathered[node] = kept
        else:
            gathered[node][overlap(had, mine)] = kept
    host.trade(turn, f"b{group}", outgoing, incoming)
    return mine, host.joined(("butterfly sum", group), gathered, mine)


def parts_of(host, group):
    def order(span):
        if span.size == 1:
            return [span.lo]
        pairs = zip_longest(*map(order, span.halves()))
        return [each for pair in pairs for each in pair if each is not None]

    return {peer: host.part(at, group.size) for at, peer in enumerate(order(group))}


def overlap(part, within):
    start, stop = max(part.start, within.start), min(part.stop, within.stop)
    return slice(start - within.start, stop - within.start) if start < stop else None


def fixed_point(host, turn):
    mine = host.part(host.me, host.hosts)
    incoming = {peer: [host.buffer(("fixed", peer), mine, np.int64)] for peer in host.others()}
    outgoing = {peer: [host.integers[host.part(peer, host.hosts)]] for peer in incoming}
    host.trade(turn, "f", outgoing, incoming)
    total = host.integers[mine].copy()
    for (values,) in incoming.values():
        total += values
    return mine, (total / SCALE).astype(np.float32)


def compare(hosts, leaves, elements):
    patterns = direct, butterfly, ring, fixed_point

    def work(_, rank, memory, mesh):
        host, results = Host(mesh, hosts, leaves, elements), {}
        expected = host.subtree(host.root)
        for turn in range(ROUNDS):
            for pattern in patterns:
                everyone = {peer: [b""] for peer in host.others()}
                host.trade(turn, "start", everyone, dict.fromkeys(everyone))
                before = time.monotonic(), mesh.sent_bytes, host.messages
                part, total = pattern(host, turn)
                after = time.monotonic(), mesh.sent_bytes, host.messages
                results.setdefault(pattern.__name__, []).append((before, after))
                host.trade(turn, "end", everyone, dict.fromkeys(everyone))
                if pattern is fixed_point:
                    np.testing.assert_allclose(total, expected[part], atol=1e-4)
                else:
                    np.testing.assert_array_equal(total, expected[part])
        return results

    results, words = local.run_ranks([1] * hosts, lambda _: None, work), []
    for name in results[0]:
        spans = np.array([each[name][1:] for each in results])  # host, round, before/after, figure
        seconds = median(spans[:, :, 1, 0].max(0) - spans[:, :, 0, 0].max(0))
        _, sent, messages = (spans[:, 0, 1] - spans[:, 0, 0]).max(0)
        least = 4 * elements * (hosts - 1) / hosts
        words.append(f"{name} {1e3 * seconds:.1f} ms {sent / least:.2f}x {messages:.0f}m")
    print(f"{hosts} hosts:", ", ".join(words), flush=True)


if __name__ == "__main__":
    elements, leaves, *counts = map(int, sys.argv[1:])
    print("time; the busiest host's bytes over the least possible; its messages")
    for count in counts:
        compare(count, leaves, elements)
