"""Where a rank's gradients lie. There are three places.

A gradient that can leave at once goes to a ring buffer of a few buckets, which are written over as
soon as they have left. One that waits for a later micro-batch lies at a level of a stack, and each
level has room for every use. A lone replica sends nothing, so its owners read level 0 in place.
"""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import accumulate

from samebits.arithmetic.precision import Format
from samebits.graph.graph import Graph
from samebits.layout.assignment import MicroBatch
from samebits.layout.layout import Layout
from samebits.zero.buckets import Buckets, aligned, dense_sizes

# The ring has room for this many buckets: the one that backward writes, and some being read.
RING_BUCKETS = 4
# Between hosts it also has this part of a gradient and this many elements, for the link's bursts.
RING_FRACTION = 8
RING_ELEMENTS = 1 << 23


class GradientSpace:
    """Offsets and sizes count elements of `dtype`, or for sparse uses, float32s."""

    def __init__(self, graph: Graph, layout: Layout, buckets: Buckets) -> None:
        self.buckets, self.bucket_of = buckets.buckets, buckets.bucket_of
        self.shapes = buckets.shapes
        self._one_host, self._waves = layout.on_one_host, layout.waves
        self._alone = layout.replicas == 1
        self.sums = graph.gradient_format
        self.dtype = (Format.FP32 if self._alone else self.sums).dtype

        self.offsets = list(accumulate(map(aligned, dense_sizes(graph, layout.tp)), initial=0))
        self.dense_size = self.offsets[-1]
        sparse = (
            sparse_header(shape) + aligned(math.prod(shape)) if use.sparse else 0
            for use, shape in zip(graph.uses, self.shapes, strict=True)
        )
        self.sparse_offsets = list(accumulate(sparse, initial=0))
        self.ring_size = 0 if self._alone else self._ring_size()

        # The parameters that a lone replica sums where their first use left them, and those uses.
        self.in_place: dict[str, int] = {}
        # An embedding that nothing else reads keeps only the rows that were looked up.
        self.looked_up: set[str] = set()
        names = [use.parameter for use in graph.uses]
        for name, count in Counter(names).items():
            first = names.index(name)
            if graph.uses[first].sparse and count == 1:
                self.looked_up.add(name)
            elif self._alone and not graph.uses[first].sparse:
                self.in_place[name] = first

    def _ring_size(self) -> int:
        sizes = list(map(self.size_of, range(len(self.buckets))))
        ring = max((sum(sizes[at : at + RING_BUCKETS]) for at in range(len(sizes))), default=0)
        if not self._one_host:
            ring = max(ring, self.dense_size // RING_FRACTION, RING_ELEMENTS)
        return min(ring, self.dense_size)

    def size_with(self, levels: int) -> int:
        """Of a stack of so many levels, and the ring behind it."""
        return levels * self.dense_size + self.ring_size

    def size_of(self, bucket: int) -> int:
        uses = self.buckets[bucket].uses
        return self.offsets[uses.stop] - self.offsets[uses.start]

    def level_of(self, micro_batch: MicroBatch) -> int | None:
        """The level that it writes, or None for the ring."""
        return None if micro_batch.streams and not self._alone else micro_batch.level

    def ships_during_backward(self, micro_batches: Sequence[MicroBatch]) -> bool:
        """Whether to ship in another thread while they run, to free the ring or hide a link."""
        if self._alone or not micro_batches:
            return False
        if self._one_host:
            return self._waves or len(self.buckets) > RING_BUCKETS
        subtrees = sum(each.finishes for each in micro_batches)
        return subtrees > 1 or sum(not each.sparse for each in self.buckets) > 1

    def written_by(self, micro_batches: Sequence[MicroBatch]) -> dict[int | None, int]:
        """The levels that a rank with these micro-batches uses, or the ring, and their sizes."""
        levels = map(self.level_of, micro_batches)
        return {level: self.ring_size if level is None else self.dense_size for level in levels}


def sparse_header(shape: tuple[int, ...]) -> int:
    """The room before a sparse gradient's values, for its count of rows and their numbers."""
    return aligned(1 + shape[0])
