"""Buckets: the runs of consecutive gradient uses that leave for their owners together."""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

from samebits.arithmetic.precision import Format
from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo, padded_size
from samebits.layout.assignment import MicroBatch
from samebits.layout.layout import Layout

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
# Between hosts it is cut up to this much finer, while a micro-batch has these FLOP a message.
MOST_FINER = 16
FLOPS_A_MESSAGE = 1 << 27
# The ring buffer has room for this many buckets: the one that backward writes, and some being read.
RING_BUCKETS = 4
# Between hosts it also has this part of a gradient and this many elements, for the link's bursts.
RING_FRACTION = 8
RING_ELEMENTS = 1 << 23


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

    A rank has a buffer for each level of its stack, with room for every use, and a ring buffer of a
    few buckets. Offsets and sizes count elements of `dtype`, or for sparse uses, float32s.
    """

    def __init__(self, graph: Graph, layout: Layout) -> None:
        infos = {info.name: info for info in graph.parameters}
        self.shapes = [local_shape(infos[use.parameter], layout.tp) for use in graph.uses]
        dense = [_aligned(size) for size in dense_sizes(graph, layout.tp)]
        self.dense_size = sum(dense)
        self._one_host = one_host = layout.on_one_host
        elements = OWNER_ELEMENTS if one_host else _between_hosts(graph, layout, self.dense_size)
        target = max(elements * layout.replicas, self.dense_size // MOST_BUCKETS)
        if graph.integer_sums:  # whose embeddings are dense
            sizes = list(map(math.prod, self.shapes))
            target = max(target, sum(sizes) // INTEGER_BUCKETS)
            self.buckets = _group(sizes, target, target)
        else:
            most = min(FRAME_ELEMENTS * layout.replicas, self.dense_size // FEWEST_BUCKETS)
            self.buckets = _group(dense, target, target if one_host else max(target, most))
        self.bucket_of = [index for index, each in enumerate(self.buckets) for _ in each.uses]

        self.offsets = list(accumulate(dense, initial=0))
        sparse = (
            sparse_header(shape) + _aligned(math.prod(shape)) if use.sparse else 0
            for use, shape in zip(graph.uses, self.shapes, strict=True)
        )
        self.sparse_offsets = list(accumulate(sparse, initial=0))

        # A lone replica has nothing to merge. Its owners sum a parameter's gradient where its first
        # use left it, at level 0, unless that is sparse. So its buffers are float32.
        self._alone = alone = layout.replicas == 1 and not graph.integer_sums
        first = {use.parameter: index for index, use in reversed(list(enumerate(graph.uses)))}
        self.in_place = {name: use for name, use in first.items() if alone and dense[use]}
        # An embedding that nothing else reads keeps only the rows that were looked up.
        counts = Counter(use.parameter for use in graph.uses)
        sparse_uses = [] if graph.integer_sums else [use for use in graph.uses if use.sparse]
        self.looked_up = {use.parameter for use in sparse_uses if counts[use.parameter] == 1}
        self.sums = graph.gradient_format
        self.dtype = (Format.FP32 if alone else self.sums).dtype

        # In these buckets, one subtree can wait for its sibling where their sum will end up.
        firsts = set(first.values()) if self.dtype == Format.FP32.dtype and not alone else set()
        self.wait_in_place = {
            index for index, x in enumerate(self.buckets) if not x.sparse and firsts >= set(x.uses)
        }

        sizes = list(map(self.size_of, range(len(self.buckets))))
        ring = max((sum(sizes[at : at + RING_BUCKETS]) for at in range(len(sizes))), default=0)
        if not one_host:
            ring = max(ring, self.dense_size // RING_FRACTION, RING_ELEMENTS)
        self.ring_size = 0 if alone else min(ring, self.dense_size)
        # Whether merging during backward hides a transfer or frees the ring, and so needs a thread.
        reuses_ring = layout.waves or len(self.buckets) > RING_BUCKETS
        self.move_early = not alone and (not one_host or reuses_ring)

    def size_of(self, bucket: int) -> int:
        uses = self.buckets[bucket].uses
        return self.offsets[uses.stop] - self.offsets[uses.start]

    def level_of(self, micro_batch: MicroBatch) -> int | None:
        """The level that it writes, or None for the ring."""
        return None if micro_batch.streams and not self._alone else micro_batch.level

    def lent_to(self, micro_batch: MicroBatch) -> int:
        """The bytes of the ring in which it may compute its loss, before backward fills them.

        Between hosts the ring may still be waiting for the link then.
        """
        lends = self._one_host and self.level_of(micro_batch) is None
        return self.ring_size * self.dtype.itemsize * lends

    def written_by(self, micro_batches: Sequence[MicroBatch]) -> dict[int | None, int]:
        """The levels that a rank with these micro-batches uses, or the ring, and their sizes."""
        levels = map(self.level_of, micro_batches)
        return {level: self.ring_size if level is None else self.dense_size for level in levels}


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
    return padded_size(elements, 32)


def _group(sizes: list[int], least: int, most: int) -> list[Bucket]:
    """Runs of about `least` elements at both ends, and up to `most` between them.

    A size of 0 marks a sparse use, which goes alone.
    """
    buckets: list[Bucket] = []
    total, starts = sum(sizes), list(accumulate(sizes, initial=0))
    filled = target = 0
    for use, size in enumerate(sizes):
        if size and filled and filled + size / 2 <= target:
            buckets[-1] = Bucket(range(buckets[-1].uses.start, use + 1), False)
            filled += size
        else:
            buckets.append(Bucket(range(use, use + 1), not size))
            filled = size
            target = min(most, max(least, min(starts[use], (total - starts[use]) // 3)))
    return buckets
