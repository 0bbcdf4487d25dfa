"""Which replica computes which leaves of the batch, and in what micro-batches.

A replica usually gets a few large subtrees, and adds up their micro-batches itself. With
`layout.waves`, the replicas take the micro-batches in turn instead. Each round of them is a wave,
which streams to the owners at once. So the host keeps one sharded stack, and not one a replica.
"""

import heapq
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from samebits.arithmetic import tree
from samebits.arithmetic.tree import Span
from samebits.layout.layout import Layout

# For each bucket, a host may ship this many subtrees, and each of its ranks may compute as many.
MOST_SUBTREES = 64

Subtrees = Sequence[Sequence[Span]]  # each replica's


class MicroBatch(NamedTuple):
    """One pass over some leaves of a `subtree`. Its gradient is added to the `addends` levels.

    The sum is left at `level`, unless it `streams`: then it leaves while backward writes it.
    """

    leaves: Span
    subtree: Span
    level: int
    merges: int
    finishes: bool  # it is the last of its subtree
    streams: bool

    @property
    def addends(self) -> range:
        return range(self.level + self.merges - 1, self.level - 1, -1)


class Part(NamedTuple):
    """A subtree that `rank` computes. It leaves the host within `node`, with its siblings there."""

    leaves: Span
    rank: int
    node: Span


class BatchAssignment:
    """Each replica's subtrees in a step, and the micro-batches and shipments that follow."""

    def __init__(self, layout: Layout, leaves: int, subtrees: Subtrees) -> None:
        self.layout, self.root = layout, Span(0, leaves)
        # The largest goes last, since transfers overlap only the last backward pass.
        order = None if layout.waves else lambda node: (node.size, node)
        self.subtrees = tuple(tuple(sorted(own, key=order)) for own in subtrees)
        self._shipped: dict[tuple[int, int], list[Span]] = {}

    @classmethod
    def even(cls, layout: Layout, leaves: int) -> "BatchAssignment":
        return cls(layout, leaves, evenly(layout, leaves))

    def leaves_of(self, replica: int) -> int:
        return leaves_in(self.subtrees[replica])

    def micro_batches(self, replica: int) -> list[MicroBatch]:
        """The replica's micro-batches, in order.

        Backward waits for room for what streams. So a subtree that has to wait for another
        replica's keeps its level instead, unless it is the last: or each could wait for the other.
        """
        own = self.subtrees[replica]
        if self.layout.waves:
            return [MicroBatch(node, node, 0, 0, True, True) for node in own]
        passes: list[MicroBatch] = []
        depth = 0
        for node in own:
            spans = _passes(node, self.layout.micro_batch)
            # After the last one, nothing needs the level that its micro-batches have filled.
            streams = len(spans) == 1 if node == own[-1] else self._leaves_alone(node, replica)
            passes += _micro_batches(node, spans, depth, streams)
            if not streams:
                depth += 1
        return passes

    def _leaves_alone(self, node: Span, replica: int) -> bool:
        layout = self.layout
        ranks = layout.group_of(replica * layout.tp)
        return all(node in self.shipped_by(layout.host_of(r), r % layout.tp) for r in ranks)

    def stack_levels(self) -> int:
        """The most whole gradients that any replica keeps at once."""
        passes = (x for replica in range(len(self.subtrees)) for x in self.micro_batches(replica))
        return max((each.level + 1 for each in passes if not each.streams), default=0)

    def waves_on(self, host: int, tp_rank: int) -> list[dict[Span, int]]:
        """The subtrees that may be added up before they are shipped, each with its rank.

        That is all of them, but for `layout.waves`.
        """
        waves: defaultdict[int, dict[Span, int]] = defaultdict(dict)
        for rank in self.layout.dp_group_on(host, tp_rank):
            for turn, node in enumerate(self.subtrees[rank // self.layout.tp]):
                waves[turn if self.layout.waves else 0][node] = rank
        return list(waves.values())

    def parts_on(self, host: int, tp_rank: int) -> list[Part]:
        """What one data-parallel group's ranks on `host` compute, from left to right."""
        return sorted(
            Part(leaves, rank, node)
            for wave in self.waves_on(host, tp_rank)
            for node in tree.join(self.root, wave)
            for leaves, rank in wave.items()
            if node.lo <= leaves.lo < node.hi
        )

    def shipped_by(self, host: int, tp_rank: int) -> list[Span]:
        """What leaves `host` of that group's subtrees, with siblings merged."""
        if (key := (host, tp_rank)) not in self._shipped:
            waves = self.waves_on(host, tp_rank)
            self._shipped[key] = [node for wave in waves for node in tree.join(self.root, wave)]
        return self._shipped[key]


def _passes(node: Span, most: int) -> list[Span]:
    """Cuts a subtree into passes of at most `most` leaves, from left to right.

    Of two unequal siblings the larger goes last, to hide more of the traffic.
    """
    if node.size <= most:
        return [node]
    left, right = node.halves()
    if right.size < left.size <= most:
        return [right, left]
    return _passes(left, most) + _passes(right, most)


def _micro_batches(node: Span, spans: list[Span], depth: int, streams: bool) -> list[MicroBatch]:
    """A subtree's passes, above `depth` levels of the stack. Siblings add in either order."""
    passes = []
    for span, merges in zip(spans, tree.merges(node, sorted(spans)), strict=True):
        last = span == spans[-1]
        passes.append(MicroBatch(span, node, depth - merges, merges, last, streams and last))
        depth += 1 - merges
    return passes


def leaves_in(nodes: Iterable[Span]) -> int:
    return sum(node.size for node in nodes)


def evenly(layout: Layout, leaves: int) -> list[list[Span]]:
    """Each replica's subtrees. They go largest first to hosts, and then to their replicas."""
    root, homes = Span(0, leaves), _homes(layout)
    if layout.waves:
        passes = tree.split(root, layout.micro_batch)
        return [passes[replica :: layout.replicas] for replica in range(layout.replicas)]
    quotas = [-(-leaves * len(replicas) // layout.replicas) for replicas in homes]
    return _to_replicas(root, homes, _assign([root], quotas))


def by_pace(layout: Layout, leaves: int, paces: Sequence[float], most: int) -> list[list[Span]]:
    """The same for hosts whose replicas take `paces` for a leaf, with `most` subtrees a host.

    The deadline is put off, from the one that all would meet if leaves could be cut, until they do.
    """
    root, spans = Span(0, leaves), layout.replica_hosts()

    def pace_of(replicas: list[int]) -> float:
        return max(paces[host] for replica in replicas for host in spans[replica])

    homes = sorted(_homes(layout), key=pace_of)  # of two with equal quotas, the faster gets more
    hosts = [(len(replicas), pace_of(replicas)) for replicas in homes]
    deadline = max(hosts[0][1], leaves / sum(count / pace for count, pace in hosts))
    while True:
        quotas = [count * int(deadline / pace) for count, pace in hosts]
        if sum(quotas) >= leaves:
            assigned = _assign([root], quotas, most)
            if sum(map(leaves_in, assigned)) == leaves:
                return _to_replicas(root, homes, assigned)
        deadline *= 1.02


def _homes(layout: Layout) -> list[list[int]]:
    """The replicas that begin on each host, if any do."""
    groups = (layout.dp_group_on(host, 0) for host in range(len(layout.ranks)))
    return [[rank // layout.tp for rank in ranks] for ranks in groups if ranks]


def _to_replicas(
    root: Span, homes: list[list[int]], assigned: list[list[Span]]
) -> list[list[Span]]:
    found = {}
    for replicas, subtrees in zip(homes, assigned, strict=True):
        quotas = [-(-leaves_in(subtrees) // len(replicas))] * len(replicas)
        for replica, nodes in zip(replicas, _assign(subtrees, quotas), strict=True):
            found[replica] = tree.join(root, nodes)
    return [found[replica] for replica in sorted(found)]


def _assign(
    subtrees: Iterable[Span], quotas: Sequence[int], most: int | None = None
) -> list[list[Span]]:
    """Give the largest subtree to whoever has most room. Halve one that fits nowhere.

    Some may be left over, if one is full with `most` subtrees.
    """
    assigned: list[list[Span]] = [[] for _ in quotas]
    nodes = sorted((-node.size, node) for node in subtrees)
    rooms = sorted((-quota, index) for index, quota in enumerate(quotas))
    while nodes and rooms[0][0]:
        _, node = heapq.heappop(nodes)
        room, index = -rooms[0][0], rooms[0][1]
        if node.size <= room:
            assigned[index].append(node)
            left = 0 if len(assigned[index]) == most else room - node.size
            heapq.heapreplace(rooms, (-left, index))
        else:
            for half in node.halves():
                heapq.heappush(nodes, (-half.size, half))
    return assigned
