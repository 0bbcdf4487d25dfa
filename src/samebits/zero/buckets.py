"""Buckets: the runs of consecutive gradient uses that leave for their owners together."""

import math
from typing import NamedTuple

from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo, padded_size
from samebits.layout.assignment import MicroBatch, Part
from samebits.layout.layout import Layout

# A bucket gives each owner about this many elements, so that a message is worth its overhead...
OWNER_ELEMENTS = 1 << 16
# ...but a large model isn't cut finer than this, which already overlaps all but its last 2%.
MOST_BUCKETS = 48
# Between hosts it is cut up to this much finer, while a micro-batch has these FLOP a message.
MOST_FINER = 16
FLOPS_A_MESSAGE = 1 << 27
# While backward writes a bucket to the ring, owners may still be reading this many before it.
UNREAD_BUCKETS = 3


class Bucket(NamedTuple):
    uses: range  # indices into graph.uses
    sparse: bool  # if so, it is one use


def local_shape(info: ParameterInfo, tp: int) -> tuple[int, ...]:
    """The shape of one rank's slice."""
    return (info.shape[0] // tp, *info.shape[1:]) if info.split else info.shape


def dense_sizes(graph: Graph, tp: int) -> list[int]:
    """The values that one rank writes for each use of a parameter, or 0 for a sparse use."""
    sizes = {info.name: math.prod(local_shape(info, tp)) for info in graph.parameters}
    return [0 if use.sparse else sizes[use.parameter] for use in graph.uses]


class Buckets:
    """The buckets in the order that backward fills them, and where each use's gradient lies.

    A rank has a buffer for each level of the tree, with room for every use, and a ring buffer. A
    gradient that one micro-batch finishes needs no level: it goes to the ring buffer, whose buckets
    are written over as soon as their owners have read them. Offsets and sizes count float32s.
    """

    def __init__(self, graph: Graph, layout: Layout) -> None:
        infos = {info.name: info for info in graph.parameters}
        self.shapes = [local_shape(infos[use.parameter], layout.tp) for use in graph.uses]
        dense = [_aligned(size) for size in dense_sizes(graph, layout.tp)]
        self.dense_size = sum(dense)
        self.sums = graph.gradient_format
        one_host = max(layout.ranks) == layout.size
        elements = OWNER_ELEMENTS if one_host else _between_hosts(graph, layout, self.dense_size)
        target = max(elements * layout.replicas, self.dense_size // MOST_BUCKETS)
        self.buckets = _group(dense, target)

        self.level_offsets = []
        self.level_size = 0
        for use, shape in zip(graph.uses, self.shapes, strict=True):
            self.level_offsets.append(self.level_size)
            self.level_size += _aligned(math.prod(shape)) + (
                sparse_header(shape) if use.sparse else 0
            )

        self.ring_offsets = []
        taken: list[tuple[int, int]] = []
        for bucket in self.buckets:
            size = sum(dense[index] for index in bucket.uses)
            at = _first_fit(size, taken[-UNREAD_BUCKETS:])
            taken.append((at, at + size))
            for index in bucket.uses:
                self.ring_offsets.append(at)
                at += dense[index]
        # Between hosts a bucket would stay in the ring for as long as the network takes.
        alone = layout.replicas == 1
        has_ring = one_host and not alone
        self.ring_size = max((stop for _, stop in taken), default=0) if has_ring else 0
        # Whether merging during backward hides a transfer or frees the ring, and so needs a thread.
        self.move_early = not alone and (not one_host or len(self.buckets) > UNREAD_BUCKETS + 1)
        # A lone replica has nothing to merge. Its owners sum a parameter's gradient where its first
        # use left it, at level 0, unless that is sparse.
        first = {use.parameter: index for index, use in reversed(list(enumerate(graph.uses)))}
        self.in_place = {name: use for name, use in first.items() if alone and dense[use]}

    def place(self, gradient: MicroBatch | Part) -> int | None:
        """The level at which its dense uses lie, or None for the ring."""
        return None if gradient.alone_at_end and self.ring_size else gradient.level


def sparse_header(shape: tuple[int, ...]) -> int:
    """The room before a sparse gradient's values, for its count of rows and their numbers."""
    return _aligned(1 + shape[0])


def _between_hosts(graph: Graph, layout: Layout, dense_size: int) -> int:
    """Nothing hides the first bucket of weights on a link, or the last of gradients, so small ones
    shorten a step. But messages take a core's time, and a short step hides little anyway."""
    flops = graph.flops * graph.leaf_rows * layout.micro_batch // layout.tp
    elements = dense_size * FLOPS_A_MESSAGE // max(1, flops)
    return min(max(elements, OWNER_ELEMENTS // MOST_FINER), OWNER_ELEMENTS)


def _aligned(elements: int) -> int:
    """Rounded up to whole cache lines."""
    return padded_size(elements, 16)


def _group(sizes: list[int], target: int) -> list[Bucket]:
    """Runs of about `target` elements. A size of 0 marks a sparse use, which goes alone."""
    buckets: list[Bucket] = []
    filled = 0
    for use, size in enumerate(sizes):
        if size and filled and filled + size / 2 <= target:
            buckets[-1] = Bucket(range(buckets[-1].uses.start, use + 1), False)
            filled += size
        else:
            buckets.append(Bucket(range(use, use + 1), not size))
            filled = size
    return buckets


def _first_fit(size: int, taken: list[tuple[int, int]]) -> int:
    at = 0
    for start, stop in sorted(taken):
        if at + size > start:
            at = max(at, stop)
    return at
