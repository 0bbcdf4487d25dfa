"""Which replica computes which leaves of the batch, and in what micro-batches.

A replica usually gets a few large subtrees, and adds up their micro-batches itself. With
`layout.waves`, the replicas take the micro-batches in turn instead. Each round of them is a wave,
which streams to the owners at once. So the host keeps one sharded stack, and not one a replica.
"""

import heapq
from collections.abc import Iterable, Sequence
from itertools import zip_longest
from typing import NamedTuple

from samebits.arithmetic import tree
from samebits.arithmetic.tree import Span
from samebits.layout.layout import Layout
from samebits.layout.stages import Stage, by_replica


class MicroBatch(NamedTuple):
    """One pass of a `stage`. Its gradient is added to the `addends` levels.

    The sum is left at `level`, unless it `streams`: then it leaves while backward writes it.
    """

    leaves: Span
    stage: Stage
    level: int
    merges: int
    finishes: bool  # it is the last of its stage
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
    """A step's stages, and the micro-batches and shipped subtrees that follow from them."""

    def __init__(self, layout: Layout, leaves: int, stages: Sequence[Stage]) -> None:
        self.layout, self.root, self.stages = layout, Span(0, leaves), stages
        self._own = by_replica(stages)
        if layout.waves:
            self._own = {replica: sorted(own) for replica, own in self._own.items()}
        self._shipped: dict[tuple[int, int], list[Span]] = {}

    @classmethod
    def even(cls, layout: Layout, leaves: int, segments: int = 1) -> "BatchAssignment":
        return cls(layout, leaves, whole_stages(layout, evenly(layout, leaves), segments))

    def leaves_of(self, replica: int) -> int:
        """How many it works on, for some of the layers or for all."""
        return leaves_in(stage.leaves for stage in self._own.get(replica, ()))

    def micro_batches(self, replica: int) -> list[MicroBatch]:
        """The replica's micro-batches: those of its whole stages in order, and then the others'.

        Backward waits for room for what streams. So a subtree that has to wait for another
        replica's keeps its level instead, unless it is the last: or each could wait for the other.
        The stage of a pipeline never streams, and has levels that no other stage uses.
        """
        own = self._own.get(replica, [])
        if self.layout.waves:
            return [MicroBatch(stage.leaves, stage, 0, 0, True, True) for stage in own]
        whole = [stage for stage in own if not stage.lanes]
        passes: list[MicroBatch] = []
        depth = 0
        for stage in whole:
            # After the last one, nothing needs the level that its micro-batches have filled.
            streams = len(stage.passes) == 1 if stage == whole[-1] else self._leaves_alone(stage)
            passes += _micro_batches(stage, depth, streams)
            depth += not streams
        for stage in own:
            if stage.lanes:
                depth = max((each.level + 1 for each in passes), default=0)
                passes += _micro_batches(stage, depth, streams=False)
        return passes

    def _leaves_alone(self, stage: Stage) -> bool:
        layout = self.layout
        ranks = layout.group_of(stage.replica * layout.tp)
        return all(stage.leaves in self.shipped_by(layout.host_of(r), r % layout.tp) for r in ranks)

    def depth(self) -> int:
        """The most stack levels that any replica needs."""
        return 1 + max(each.level for replica in self._own for each in self.micro_batches(replica))

    def waves_on(self, host: int, tp_rank: int) -> list[list[Stage]]:
        """The stages that may be added up before they are shipped: all, but for `layout.waves`."""
        ranks = self.layout.dp_group_on(host, tp_rank)
        own = [self._own.get(rank // self.layout.tp, ()) for rank in ranks]
        if self.layout.waves:
            return [[stage for stage in wave if stage] for wave in zip_longest(*own)]
        return [[stage for stages in own for stage in stages]]

    def parts_on(self, host: int, tp_rank: int, segment: int = 0) -> list[Part]:
        """What one data-parallel group's ranks on `host` compute of a segment, left to right."""
        return sorted(
            Part(stage.leaves, stage.replica * self.layout.tp + tp_rank, node)
            for stages in self.waves_on(host, tp_rank)
            for node, inside in joined(self.root, stages, segment).items()
            for stage in inside
        )

    def shipped_by(self, host: int, tp_rank: int) -> list[Span]:
        """What leaves `host` of that group's whole stages, with siblings merged."""
        if (key := (host, tp_rank)) not in self._shipped:
            self._shipped[key] = [
                node
                for stages in self.waves_on(*key)
                for node in tree.join(self.root, (x.leaves for x in stages if not x.lanes))
            ]
        return self._shipped[key]


def _micro_batches(stage: Stage, depth: int, streams: bool) -> list[MicroBatch]:
    """Above `depth` levels that are taken. Two siblings add alike in either order."""
    spans, passes = stage.passes, []
    for span, merges in zip(spans, tree.merges(stage.leaves, sorted(spans)), strict=True):
        last = span == spans[-1]
        passes.append(MicroBatch(span, stage, depth - merges, merges, last, streams and last))
        depth += 1 - merges
    return passes


def joined(root: Span, stages: Sequence[Stage], segment: int) -> dict[Span, list[Stage]]:
    """The subtrees in which one host's `stages` leave it, for a segment.

    A whole stage is never joined with a pipeline's, for which its backward pass might then wait.
    """
    found = {}
    for whole in (True, False):
        alike = [each for each in stages if each.has(segment) and whole != bool(each.lanes)]
        for node in tree.join(root, (each.leaves for each in alike)):
            found[node] = [each for each in alike if node.lo <= each.leaves.lo < node.hi]
    return found


def leaves_in(nodes: Iterable[Span]) -> int:
    return sum(node.size for node in nodes)


def whole_stages(layout: Layout, subtrees: Sequence[Sequence[Span]], segments: int) -> list[Stage]:
    return [
        Stage(node, Span(0, segments), replica, min(node.size, layout.micro_batch))
        for replica, nodes in enumerate(subtrees)
        for node in nodes
    ]


def evenly(layout: Layout, leaves: int) -> list[list[Span]]:
    """Each replica's subtrees. They go largest first to hosts, and then to their replicas."""
    root, homes = Span(0, leaves), _homes(layout)
    if layout.waves:
        passes = tree.split(root, layout.micro_batch)
        return [passes[replica :: layout.replicas] for replica in range(layout.replicas)]
    quotas = [-(-leaves * len(replicas) // layout.replicas) for replicas in homes]
    return _to_replicas(root, homes, _assign([root], quotas))


def by_pace(layout: Layout, leaves: int, paces: Sequence[float], most: int) -> list[list[Span]]:
    """The same for replicas that take `paces` for a leaf, with at most so many subtrees a host.

    The deadline is put off, from the one that all would meet if leaves could be cut, until they do.
    """
    root, homes = Span(0, leaves), _homes(layout)
    slowest = [(len(each), max(paces[replica] for replica in each)) for each in homes]
    deadline = max(min(paces), leaves / sum(count / pace for count, pace in slowest))
    while True:
        quotas = [count * int(deadline / pace) for count, pace in slowest]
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
    found = []
    for replicas, subtrees in zip(homes, assigned, strict=True):
        quotas = [-(-leaves_in(subtrees) // len(replicas))] * len(replicas)
        found += [tree.join(root, nodes) for nodes in _assign(subtrees, quotas)]
    return found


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
