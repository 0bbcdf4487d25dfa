"""The interface of a TP group, and the order in which its ranks' sums are added."""

from collections.abc import Callable, Iterator, Sequence
from functools import cache
from itertools import pairwise
from typing import NamedTuple, Protocol, runtime_checkable

from samebits.arithmetic import tree
from samebits.arithmetic.floats import Array as Array
from samebits.arithmetic.tree import Span
from samebits.errors import Refused
from samebits.runtime.gradients import GradientSink as GradientSink
from samebits.runtime.gradients import Sparse as Sparse
from samebits.runtime.gradients import Writer as Writer
from samebits.runtime.gradients import add_sparse as add_sparse

Fill = Callable[[Span, Array], None]

MOST_AHEAD = 4
LABEL_BYTES = 256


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

    def all_reduce(
        self, op: str, leaves: int, out: Array, fill: Fill, addends: Sequence[Array] = ()
    ) -> None:
        """Write the tree over `leaves`, and then each addend in turn, into `out` on every member.

        The members hold equal runs of leaves, in order. `fill(span, buffer)` writes the value of
        one of this member's subtrees. Addends are the same on every member.
        """

    def all_gather(self, op: str, part: Array, out: Array) -> None:
        """Set `out[i]` to member i's `part`, on every member."""


class GroupRank(NamedTuple):
    """All that a member's calls depend on."""

    tp_size: int
    tp_rank: int
    shares: bool

    @classmethod
    def of(cls, group: Group) -> "GroupRank":
        return cls(group.size, group.index, isinstance(group, Sharing))


@cache
def subtrees_by_rank(leaves: int, members: int) -> list[list[Span]]:
    """The subtrees that hold each member's equal run of the leaves."""
    edges = [member * leaves // members for member in range(members + 1)]
    return [tree.cover(Span(0, leaves), Span(*run)) for run in pairwise(edges)]


@cache
def finishing_merges(leaves: int, members: int, addends: int) -> tuple[int, ...]:
    """The schedule that adds all members' subtrees, and then so many addends."""
    spans = [span for spans in subtrees_by_rank(leaves, members) for span in spans]
    return tree.merges(Span(0, leaves), spans) + (1,) * addends


@cache
def padded_label(label: str) -> bytes:
    return label.encode()[:LABEL_BYTES].ljust(LABEL_BYTES)


def check_labels(labels: list[bytes]) -> None:
    for member, label in enumerate(labels):
        if label != labels[0]:
            first, other = (text.decode(errors="replace").rstrip() for text in (labels[0], label))
            raise Refused(
                f"Ranks of one TP group called different collectives: member 0 called {first}, "
                f"and member {member} called {other}. Run the same code on every host."
            )
