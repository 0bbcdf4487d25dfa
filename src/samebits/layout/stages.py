"""Stages: who computes which layers for which leaves of the batch.

A segment is the layers between two neighbouring cuts of the graph. Segments are numbered in
backward's order, like uses and buckets, so segment 0 has the loss.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from samebits.arithmetic.tree import Span

# Each pass that a replica has open needs a lane: room for its activations, and its own barriers.
MOST_LANES = 12
# A replica's stack of gradients may have this many more levels than with an even assignment.
SPARE_LEVELS = 8
# For each bucket, a host may ship this many subtrees, and each of its ranks may compute as many.
MOST_SUBTREES = 64


class Stage(NamedTuple):
    """One replica's work on a subtree of the batch. A subtree's stages fill the segments.

    A stage that has them all is whole. A replica runs its whole stages one pass at a time, in one
    lane. Each of the others has `lanes` of its own, since its passes wait for other replicas.
    """

    leaves: Span
    segments: Span
    replica: int
    micro_batch: int  # the same in all stages of a subtree
    lanes: int = 0  # none if it is whole

    @property
    def passes(self) -> list[Span]:
        return _passes(self.leaves, self.micro_batch)

    def has(self, segment: int) -> bool:
        return self.segments.lo <= segment < self.segments.hi


def _passes(node: Span, most: int) -> list[Span]:
    """From left to right, but of two unequal siblings the larger goes last, to hide more."""
    if node.size <= most:
        return [node]
    left, right = node.halves()
    return (
        [right, left]
        if right.size < left.size <= most
        else _passes(left, most) + _passes(right, most)
    )


def by_replica(stages: Iterable[Stage]) -> dict[int, list[Stage]]:
    """The largest goes last, since transfers overlap only the last backward pass."""
    found = defaultdict(list)
    for stage in sorted(stages, key=lambda stage: (stage.leaves.size, stage)):
        found[stage.replica].append(stage)
    return found


def pipelines(stages: Iterable[Stage]) -> dict[Span, list[Stage]]:
    """For each subtree that has several stages, those, in forward's order."""
    found = defaultdict(list)
    for stage in sorted(stages, reverse=True):
        if stage.lanes:
            found[stage.leaves].append(stage)
    return found
