"""The one tree: T(lo, hi) = T(lo, mid) + T(mid, hi), with mid = lo + ceil((hi - lo) / 2).

Everything here is about the tree's shape. What a leaf is, and how two values add, is the caller's.
"""

from collections.abc import Callable, Iterable, Mapping
from functools import cache
from typing import NamedTuple, TypeVar

Value = TypeVar("Value")


class Span(NamedTuple):
    """The leaves from `lo` up to, but not including, `hi`."""

    lo: int
    hi: int

    @property
    def size(self) -> int:
        return self.hi - self.lo

    def halves(self) -> tuple["Span", "Span"]:
        mid = self.lo + (self.size + 1) // 2
        return Span(self.lo, mid), Span(mid, self.hi)


def cover(root: Span, leaves: Span) -> list[Span]:
    """The fewest subtrees of `root` that hold exactly `leaves`, from left to right."""
    if leaves.size <= 0 or leaves.hi <= root.lo or root.hi <= leaves.lo:
        return []
    if leaves.lo <= root.lo and root.hi <= leaves.hi:
        return [root]
    return [node for half in root.halves() for node in cover(half, leaves)]


def join(root: Span, nodes: Iterable[Span]) -> list[Span]:
    """The largest subtrees of `root` that disjoint `nodes` fill, from left to right."""
    runs: list[Span] = []
    for node in sorted(nodes):
        runs.append(Span(runs.pop().lo, node.hi) if runs and runs[-1].hi == node.lo else node)
    return [node for run in runs for node in cover(root, run)]


def split(root: Span, most: int) -> list[Span]:
    """The largest subtrees of `root` with at most `most` leaves, from left to right."""
    if root.size <= most:
        return [root]
    return [node for half in root.halves() for node in split(half, most)]


def merges(root: Span, nodes: Iterable[Span]) -> tuple[int, ...]:
    """The schedule that adds `nodes`, subtrees that fill `root` from left to right, on a stack.

    Push each node's value in turn; then, as many times as its entry says, replace the top two
    values by their sum. The last value left is the root's.
    """
    counts = dict.fromkeys(nodes, 0)

    def last_node(span: Span) -> Span:
        if span in counts:
            return span
        if span.size == 1:
            raise ValueError(f"leaf {span.lo} is in none of the subtrees {list(counts)}")
        left, right = span.halves()
        last_node(left)
        last = last_node(right)
        counts[last] += 1
        return last

    last_node(root)
    if sum(counts.values()) != len(counts) - 1 or list(counts) != sorted(counts):
        raise ValueError(f"{list(counts)} are not subtrees that fill {root} from left to right")
    return tuple(counts.values())


@cache
def leaf_merges(leaves: int) -> tuple[int, ...]:
    """`merges` for single leaves. A subtree's shape depends only on how many leaves it has."""
    root = Span(0, leaves)
    return merges(root, split(root, 1))


def fold(root: Span, values: Mapping[Span, Value], add: Callable[[Value, Value], Value]) -> Value:
    """The value of `root`, from the values of subtrees that fill it."""
    nodes = sorted(values)
    stack: list[Value] = []
    for node, count in zip(nodes, merges(root, nodes), strict=True):
        value = values[node]
        for _ in range(count):
            value = add(stack.pop(), value)
        stack.append(value)
    return stack[0]
