"""Buckets: the runs of consecutive gradient uses that leave for their owners together."""

import math
from itertools import accumulate
from typing import NamedTuple

from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo, padded_size
from samebits.layout.layout import Layout
from samebits.layout.stages import Stage, stages_of

# A bucket gives each owner about this many elements, so that a message is worth its overhead...
OWNER_ELEMENTS = 1 << 16
# ...but a large model isn't cut finer than this, which already overlaps all but its last 2%.
MOST_BUCKETS = 48
# Between hosts only the first and last buckets need be that small, since the link waits for the one
# and the step for the other. Those between grow to this for each owner, or this part of the model.
FRAME_ELEMENTS = 1 << 18
FEWEST_BUCKETS = 16
# Integer sums have far fewer bytes, so fewer buckets give frames as large, and a tail as short.
INTEGER_BUCKETS = 12
# On very many hosts, they grow until a rank sends only so many frames of sums in a step, or until a
# frame has so many elements. See journal/many-small-hosts.md.
MOST_FRAMES, LARGE_FRAME_ELEMENTS = 1024, 1 << 17
# Between hosts those are sized for one of these counts, so that few resizes change them.
FEW_OWNERS, MANY_OWNERS = 8, 128
# Between hosts it is cut up to this much finer, while a micro-batch has these FLOP a message.
MOST_FINER = 16
FLOPS_A_MESSAGE = 1 << 27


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
    """The buckets in the order that backward fills them, and the shape of each use's gradient.

    No bucket spans two pipeline `stages`, and `of_stage` has the numbers of each one's.
    """

    def __init__(self, graph: Graph, layout: Layout) -> None:
        infos = {info.name: info for info in graph.parameters}
        self.shapes = [local_shape(infos[use.parameter], layout.tp) for use in graph.uses]
        self.stages = stages_of(graph, layout)
        self.buckets: list[Bucket] = []
        self.of_stage: dict[int, range] = {}
        for stage in reversed(self.stages):
            first = len(self.buckets)
            self.buckets += self._for_stage(graph, layout, stage)
            self.of_stage[stage.number] = range(first, len(self.buckets))
        self.bucket_of = [index for index, each in enumerate(self.buckets) for _ in each.uses]
        self._graph = graph

    def finishing(self, stage: Stage) -> dict[str, int]:
        """For each parameter that a stage has gradients of, the bucket of its last use there."""
        return {self._graph.uses[use].parameter: self.bucket_of[use] for use in stage.segment.uses}

    def _for_stage(self, graph: Graph, layout: Layout, stage: Stage) -> list[Bucket]:
        uses, replicas = stage.segment.uses, len(layout.owners_among(stage.ranks)) // layout.tp
        dense = [aligned(size) for size in dense_sizes(graph, layout.tp)]
        total, one_host = sum(dense[use] for use in uses), layout.on_one_host
        elements = OWNER_ELEMENTS if one_host else _between_hosts(graph, layout, sum(dense))
        target = max(elements * replicas, total // MOST_BUCKETS)
        if graph.integer_sums:  # whose embeddings are dense
            sizes = [math.prod(self.shapes[use]) for use in uses]
            if not one_host:  # Other buckets would give most blocks other owners.
                target = elements * (FEW_OWNERS if replicas <= 8 * FEW_OWNERS else MANY_OWNERS)
            for_few_frames = sum(sizes) * len(stage.hosts) // MOST_FRAMES
            least = min(for_few_frames, LARGE_FRAME_ELEMENTS * replicas)
            target = max(target, least, sum(sizes) // INTEGER_BUCKETS)
            return _group(sizes, target, target, uses.start)
        most = min(FRAME_ELEMENTS * replicas, total // FEWEST_BUCKETS)
        return _group(dense, target, target if one_host else max(target, most))


def _between_hosts(graph: Graph, layout: Layout, dense_size: int) -> int:
    """The elements that a bucket has for each owner, when buckets travel between hosts.

    Nothing hides the first bucket of weights on a link, or the last of gradients, so small ones
    shorten a step. But messages take a core's time, and a short step hides little anyway.
    """
    flops = graph.flops * graph.leaf_rows * layout.micro_batch // layout.tp
    elements = dense_size * FLOPS_A_MESSAGE // max(1, flops)
    return min(max(elements, OWNER_ELEMENTS // MOST_FINER), OWNER_ELEMENTS)


def aligned(elements: int) -> int:
    """Rounded up to whole cache lines."""
    return padded_size(elements, 32)


def _group(sizes: list[int], least: int, most: int, first_use: int = 0) -> list[Bucket]:
    """Runs of about `least` elements at both ends, and up to `most` between them.

    A size of 0 marks a sparse use, which goes alone.
    """
    buckets: list[Bucket] = []
    total, starts = sum(sizes), list(accumulate(sizes, initial=0))
    filled = target = 0
    for use, (size, start) in enumerate(zip(sizes, starts, strict=False), first_use):
        if size and filled and filled + size / 2 <= target:
            buckets[-1] = Bucket(range(buckets[-1].uses.start, use + 1), False)
            filled += size
        else:
            buckets.append(Bucket(range(use, use + 1), not size))
            filled = size
            target = min(most, max(least, min(start, (total - start) // 3)))
    return buckets
