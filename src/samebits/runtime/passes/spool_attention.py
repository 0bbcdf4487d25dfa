"""Offers attention's results to a spool, so that backward needn't repeat those that it gets back.

Attention is over half of a block's recomputation. The program still has the calls, and the memory
of one that keeps nothing, so a spool may refuse or lose any result. See journal/fleet-leaves.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any, Protocol

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.calls.builder import Call


class ResultSpool(Protocol):
    def keep(self, node: int, result: Array, later_bytes: int) -> None:
        """Forward has `later_bytes` of results still to offer, which backward needs sooner."""

    def restore(self, node: int, result: Array) -> bool:
        """Whether it has written what was kept."""


def through(spool: ResultSpool, calls: Sequence[Call]) -> list[Call]:
    """The same calls, where the last two that compute an attention's result use the spool."""
    found, later_bytes = list(calls), 0
    last: dict[int, int | None] = {}  # each node's last call, until it has been paired
    for index, each in reversed(list(enumerate(calls))):
        if (node := each.attention_of) is None:
            continue
        result = each.args[0]
        if node not in last:
            last[node], later_bytes = index, 0
        elif (again := last[node]) and calls[again].args[0].buffer.dtype == result.buffer.dtype:
            found[index] = replace(each, function=_Keeping(spool, node, later_bytes))
            found[again] = replace(calls[again], function=_Restoring(spool, node))
            last[node] = None
            later_bytes += result.size * result.buffer.dtype.itemsize
    return found


@dataclass(frozen=True)
class _Keeping:
    spool: ResultSpool
    node: int
    later_bytes: int

    def __call__(self, out: Array, *args: Any, **options: Any) -> None:
        kernels.attention(out, *args, **options)
        self.spool.keep(self.node, out, self.later_bytes)


@dataclass(frozen=True)
class _Restoring:
    spool: ResultSpool
    node: int

    def __call__(self, out: Array, *args: Any, **options: Any) -> None:
        if not self.spool.restore(self.node, out):
            kernels.attention(out, *args, **options)
