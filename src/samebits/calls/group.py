"""The interface of a TP group, and the order in which its ranks' sums are added."""

from collections.abc import Callable, Sequence
from functools import cache
from itertools import pairwise
from typing import NamedTuple, Protocol, runtime_checkable

from samebits.arithmetic import tree
from samebits.arithmetic.floats import Array
from samebits.arithmetic.tree import Span
from samebits.errors import Refused

Fill = Callable[[Span, Array], None]

MOST_AHEAD = 4  # barriers that a rank may have arrived at, and not yet waited for
LABEL_BYTES = 256  # a label says what a rank is about to do, so that a mismatch is refused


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
    """Ranks on one host. They share memory, and each can read all of every weight."""

    def memory(self, nbytes: int) -> Array:
        """The first bytes of the memory that all ranks see."""

    def begin(self, label: str) -> None:
        """Return once every rank has ended its last pass, and has come with this label."""

    def arrive(self) -> None:
        """Mark this rank's next point of progress. Up to MOST_AHEAD may be unawaited."""

    def wait(self) -> None:
        """Return once every rank has arrived at the first point that wasn't yet waited for."""


class Exchanging(Group, Protocol):
    """Ranks that can only send each other messages. All call the same collectives in order."""

    def all_reduce(
        self, op: str, leaves: int, out: Array, fill: Fill, addends: Sequence[Array] = ()
    ) -> None:
        """Write the tree over `leaves`, and then each addend in turn, into `out` on every rank.

        The ranks hold equal runs of leaves, in order. `fill(span, buffer)` writes the value of
        one of this rank's subtrees. Addends are the same on every rank.
        """

    def all_gather(self, op: str, part: Array, out: Array) -> None:
        """Set `out[i]` to TP rank i's `part`, on every rank."""


class GroupRank(NamedTuple):
    """All that a rank's calls depend on."""

    tp_size: int
    tp_rank: int
    shares: bool

    @classmethod
    def of(cls, group: Group) -> "GroupRank":
        return cls(group.size, group.index, isinstance(group, Sharing))


@cache
def subtrees_by_rank(leaves: int, tp_size: int) -> list[list[Span]]:
    """The subtrees that hold each rank's equal run of the leaves."""
    edges = [rank * leaves // tp_size for rank in range(tp_size + 1)]
    return [tree.cover(Span(0, leaves), Span(*run)) for run in pairwise(edges)]


@cache
def finishing_merges(leaves: int, tp_size: int, addends: int) -> tuple[int, ...]:
    """The schedule that adds all ranks' subtrees, and then so many addends."""
    spans = [span for spans in subtrees_by_rank(leaves, tp_size) for span in spans]
    return tree.merges(Span(0, leaves), spans) + (1,) * addends


@cache
def padded_label(label: str) -> bytes:
    return label.encode()[:LABEL_BYTES].ljust(LABEL_BYTES)


def check_labels(labels: list[bytes]) -> None:
    for rank, label in enumerate(labels):
        if label != labels[0]:
            first, other = (text.decode(errors="replace").rstrip() for text in (labels[0], label))
            raise Refused(
                f"Ranks of one TP group called different collectives: TP rank 0 called {first}, "
                f"and TP rank {rank} called {other}. Run the same code on every host."
            )
