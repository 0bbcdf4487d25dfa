"""Which replica computes which leaves of the batch, and in what micro-batches."""

import heapq
import math
from collections.abc import Iterable, Sequence
from functools import cached_property
from typing import NamedTuple

from samebits.arithmetic import tree
from samebits.arithmetic.tree import Span
from samebits.layout.layout import Layout

# A host sends a whole gradient for each of its subtrees. So it gets more than two, which following
# the paces to the leaf would take, only if the step then ends earlier by these factors.
WORTH_OF_SUBTREES = {2: 1.0, 3: 1.15, 4: 1.3}


class MicroBatch(NamedTuple):
    """One micro-batch of a `subtree`. Its gradient is added to the `addends` levels.

    The sum is left at `level`, unless it `streams`: then it leaves while backward writes it.
    """

    leaves: Span
    subtree: Span
    level: int
    merges: int
    streams: bool

    @property
    def addends(self) -> range:
        return range(self.level + self.merges - 1, self.level - 1, -1)

    @property
    def finishes(self) -> bool:
        """Whether it is the last of its subtree."""
        return self.leaves.hi == self.subtree.hi


class Part(NamedTuple):
    """A subtree that `rank` computes. It leaves the host within `node`, with its siblings there."""

    leaves: Span
    rank: int
    node: Span


class BatchAssignment:
    """Whole subtrees of the batch, assigned largest first to hosts and then to their replicas.

    `paces` has each host's time for one leaf, in any unit. Slower hosts get fewer leaves.
    """

    def __init__(self, layout: Layout, leaves: int, paces: Sequence[float] | None = None) -> None:
        self.layout = layout
        self.root = Span(0, leaves)
        self.subtrees: list[list[Span]] = [[] for _ in range(layout.replicas)]
        self._shipped: dict[tuple[int, int], list[Span]] = {}
        homes = [
            ranks for host in range(len(layout.ranks)) if (ranks := layout.dp_group_on(host, 0))
        ]
        sizes = [len(ranks) for ranks in homes]
        if paces is None:
            quotas = [-(-leaves * size // layout.replicas) for size in sizes]
            assigned = _assign([self.root], quotas)
        else:
            ends = [(ranks[0], ranks[-1] + layout.tp - 1) for ranks in homes]
            slowest = [max(paces[layout.host_of(a) : layout.host_of(b) + 1]) for a, b in ends]
            assigned = _assign_by_pace(self.root, sizes, slowest)
        for ranks, subtrees in zip(homes, assigned, strict=True):
            most = -(-leaves_in(subtrees) // len(ranks))
            for rank, nodes in zip(ranks, _assign(subtrees, [most] * len(ranks)), strict=True):
                # The largest goes last, since transfers overlap only the last backward pass.
                joined = tree.join(self.root, nodes)
                self.subtrees[rank // layout.tp] = sorted(joined, key=lambda node: node.size)

    def leaves_of(self, replica: int) -> int:
        return leaves_in(self.subtrees[replica])

    @cached_property
    def loads(self) -> list[int]:
        """For each host, the most leaves that any of its ranks works on."""
        hosts = map(self.layout.ranks_on, range(len(self.layout.ranks)))
        tp = self.layout.tp
        return [max((self.leaves_of(rank // tp) for rank in each), default=0) for each in hosts]

    def micro_batches(self, replica: int) -> list[MicroBatch]:
        """The replica's micro-batches, in order.

        Backward waits for room for what streams. So a subtree that has to wait for another
        replica's keeps its level instead, unless it is the last: or each could wait for the other.
        """
        passes = []
        depth = 0
        for node in self.subtrees[replica]:
            spans = tree.split(node, self.layout.micro_batch)
            last = node == self.subtrees[replica][-1]
            # After the last one, nothing needs the level that its micro-batches have filled.
            streams = len(spans) == 1 if last else self._leaves_alone(replica, node)
            for span, merges in zip(spans, tree.merges(node, spans), strict=True):
                passes.append(
                    MicroBatch(span, node, depth - merges, merges, streams and span == spans[-1])
                )
                depth += 1 - merges
            depth -= streams
        return passes

    def _leaves_alone(self, replica: int, node: Span) -> bool:
        layout = self.layout
        ranks = layout.group_of(replica * layout.tp)
        return all(node in self.shipped_by(layout.host_of(r), r % layout.tp) for r in ranks)

    def depth(self) -> int:
        """The most stack levels that any replica needs."""
        replicas = range(self.layout.replicas)
        return 1 + max(each.level for replica in replicas for each in self.micro_batches(replica))

    def _computed_on(self, host: int, tp_rank: int) -> list[tuple[Span, int]]:
        ranks = self.layout.dp_group_on(host, tp_rank)
        return [(node, rank) for rank in ranks for node in self.subtrees[rank // self.layout.tp]]

    def parts_on(self, host: int, tp_rank: int) -> list[Part]:
        """What one data-parallel group's ranks on `host` compute, from left to right."""
        nodes = self.shipped_by(host, tp_rank)
        return [
            Part(leaves, rank, next(node for node in nodes if leaves.hi <= node.hi))
            for leaves, rank in sorted(self._computed_on(host, tp_rank))
        ]

    def shipped_by(self, host: int, tp_rank: int) -> list[Span]:
        """What leaves `host` for that group's owners: its parts, with siblings merged."""
        if (key := (host, tp_rank)) not in self._shipped:
            self._shipped[key] = tree.join(self.root, (node for node, _ in self._computed_on(*key)))
        return self._shipped[key]

    def shipped_early(self, host: int, tp_rank: int) -> list[Span]:
        """Those of them that leave before any replica begins its last subtree."""
        tp, parts = self.layout.tp, self.parts_on(host, tp_rank)
        late = {part.node for part in parts if part.leaves == self.subtrees[part.rank // tp][-1]}
        return [node for node in self.shipped_by(host, tp_rank) if node not in late]


def leaves_in(nodes: Iterable[Span]) -> int:
    return sum(node.size for node in nodes)


def _assign_by_pace(root: Span, replicas: list[int], paces: list[float]) -> list[list[Span]]:
    """Put the deadline off, from the one that all would meet if leaves could be cut, until the
    hosts can meet it with few subtrees each."""
    homes = list(zip(replicas, paces, strict=True))
    deadline = max(min(paces), root.size / math.fsum(count / pace for count, pace in homes))
    while True:
        for most, worth in WORTH_OF_SUBTREES.items():
            quotas = [count * int(deadline / worth / pace) for count, pace in homes]
            if sum(quotas) >= root.size:
                assigned = _assign([root], quotas, most)
                if sum(map(leaves_in, assigned)) == root.size:
                    return assigned
        deadline *= 1.02


def _assign(
    subtrees: Iterable[Span], quotas: Sequence[int], most: int | None = None
) -> list[list[Span]]:
    """Give the largest subtree to whoever has most room. Halve one that fits nowhere.

    Some may be left over, if a taker is full with `most` subtrees.
    """
    assigned: list[list[Span]] = [[] for _ in quotas]
    nodes = sorted((-node.size, node) for node in subtrees)
    rooms = sorted((-quota, taker) for taker, quota in enumerate(quotas))
    while nodes and rooms[0][0]:
        _, node = heapq.heappop(nodes)
        room, taker = -rooms[0][0], rooms[0][1]
        if node.size <= room:
            assigned[taker].append(node)
            heapq.heapreplace(
                rooms, (0 if len(assigned[taker]) == most else node.size - room, taker)
            )
        else:
            for half in node.halves():
                heapq.heappush(nodes, (-half.size, half))
    return assigned
