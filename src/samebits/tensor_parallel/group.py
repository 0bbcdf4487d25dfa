"""What a program needs from the rank that runs it: its TP group, and a place for gradients."""

from collections.abc import Callable, Iterator, Sequence
from functools import cache
from itertools import pairwise
from typing import Any, NamedTuple, Protocol, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from samebits.arithmetic import tree
from samebits.arithmetic.tree import Span

Array = NDArray[Any]
Sparse = tuple[Array, Array]
Fill = Callable[[Span, Array], None]
# Given `out` and what to add to it in turn, a call that writes one use's gradient in every pass of
# its program. `out` may be an addend. A writer is hashable, so that a sink can keep the call.
Writer = Callable[[Array, Sequence[Array]], Callable[[], object]]

MOST_AHEAD = 4


class Group(Protocol):
    """The ranks that split one model between them: `Alone`, `Sharing` or `Exchanging`."""

    @property
    def size(self) -> int: ...

    @property
    def index(self) -> int: ...


class Alone:
    """The group of one."""

    size = 1
    index = 0


@runtime_checkable
class Sharing(Group, Protocol):
    """Members on one host. They share memory, and each can read all of every weight."""

    def memory(self, nbytes: int) -> Array:
        """The first bytes of the memory that all members see."""

    def begin(self, label: str) -> None:
        """Return once every member has ended its last pass, and has come with this label."""

    def arrive(self) -> None:
        """Mark this member's next point of progress. Up to MOST_AHEAD may be unawaited."""

    def wait(self) -> None:
        """Return once every member has arrived at the first point that wasn't yet waited for."""

    def claims(self, count: int) -> Iterator[int]:
        """Numbers under `count`, each given to whichever member asks first.

        All members must have finished one such series before any begins the next.
        """


class Exchanging(Group, Protocol):
    """Members that can only send each other messages. All call the same collectives in order."""

    def reduce(
        self, op: str, leaves: int, out: Array, fill: Fill, addends: Sequence[Array] = ()
    ) -> None:
        """Write the tree over `leaves`, and then each addend in turn, into `out` on every member.

        The members hold equal runs of leaves, in order. `fill(span, buffer)` writes the value of
        one of this member's subtrees. Addends are the same on every member.
        """

    def gather(self, op: str, part: Array, out: Array) -> None:
        """Set `out[i]` to member i's `part`, on every member."""


class GroupRank(NamedTuple):
    """All that a member's calls depend on."""

    members: int
    member: int
    shares: bool

    @classmethod
    def of(cls, group: Group) -> "GroupRank":
        return cls(group.size, group.index, isinstance(group, Sharing))


@cache
def subtrees_by_member(leaves: int, members: int) -> list[list[Span]]:
    """The subtrees that hold each member's equal run of the leaves."""
    edges = [member * leaves // members for member in range(members + 1)]
    return [tree.cover(Span(0, leaves), Span(*run)) for run in pairwise(edges)]


@cache
def finishing_merges(leaves: int, members: int, addends: int) -> tuple[int, ...]:
    """The schedule that adds all members' subtrees, and then so many addends."""
    spans = [span for spans in subtrees_by_member(leaves, members) for span in spans]
    return tree.merges(Span(0, leaves), spans) + (1,) * addends


class GradientSink(Protocol):
    """Takes one micro-batch's gradient of the summed loss, for each use in `Graph.uses` in turn."""

    def dense(self, use: int, writer: Writer) -> None:
        """Have `writer` write the gradient somewhere."""

    def sparse(self, use: int, rows: Array, values: Array) -> None:
        """Take the gradient of these sorted, distinct local rows. The other rows' is zero."""


def add_sparse(left: Sparse, right: Sparse) -> Sparse:
    """The sum of two sparse gradients, each a pair of sorted rows and their values."""
    rows = np.union1d(left[0], right[0])
    values = np.zeros((len(rows), *left[1].shape[1:]), np.float32)
    values[np.searchsorted(rows, left[0])] = left[1]
    values[np.searchsorted(rows, right[0])] += right[1]
    return rows, values
