"""Puts barriers between the calls of ranks that share memory.

A barrier has two halves. A rank *arrives* after touching shared memory, and *waits* for everyone's
arrival only just before a call that clashes with that touch.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple, cast

from samebits.arithmetic import kernels
from samebits.calls.builder import Call, Run, call
from samebits.calls.group import MOST_AHEAD, Sharing
from samebits.calls.views import Buffer

Lives = dict[Buffer, tuple[int, int]]  # the first and last moment at which each needs its place
# Ranks may differ in their other calls, but all make these at the same places.
_LONG = (kernels.matmul, kernels.attention, kernels.attention_backward, kernels.activation_backward)


class Touch(NamedTuple):
    buffer: Buffer
    writes: bool
    part: object  # equal for views of which each rank has the same piece; None if it has all

    def clashes(self, other: "Touch") -> bool:
        if self.part is None and other.part is None:  # ranks write parts of their own choosing
            return self.writes != other.writes
        return (self.writes or other.writes) and self.part != other.part


def begin(run: Run, label: str) -> None:
    cast(Sharing, run.group).begin(label)


def arrive(run: Run) -> None:
    cast(Sharing, run.group).arrive()


def wait(run: Run) -> None:
    cast(Sharing, run.group).wait()


def unless_abandoned(
    calls: Iterable[Callable[[], object]], is_abandoned: Callable[[], object] | None
) -> Iterable[Callable[[], object]]:
    """Bound calls, of which only the barriers are left once their pass is abandoned.

    So the group stays in step. If the answer is shared and stays true, a rank gets it before it
    could read anything that another rank has left out.
    """
    if is_abandoned is None:
        return calls
    meetings = begin, arrive, wait
    return (x for x in calls if not is_abandoned() or getattr(x, "func", None) in meetings)


def whole(each: Call) -> tuple[Call, list[Touch]]:
    """A call that isn't divided, as `synchronized` takes it."""
    roots = ((x.buffer.root, x.writes) for x in each.views())
    return each, [Touch(root, writes, None) for root, writes in roots if root.shared]


def _last_nearby_write(parts: Sequence[tuple[Call, list[Touch]]], last: int, before: int) -> int:
    """One arrival also serves the writes that follow call `last`, up to a rank's next long call."""
    for at in range(last + 1, before):
        each, touches = parts[at]
        if any(touch.writes for touch in touches):
            last = at
        elif each.weight_gradient or each.function in _LONG:
            break
    return last


def synchronized(run: Run, parts: Sequence[tuple[Call, list[Touch]]]) -> tuple[list[Call], Lives]:
    """Adds arrivals and waits. Lives count arrivals, which are the same on every rank."""
    arrivals: list[int] = []  # after which call each comes
    waits: list[int] = []  # and before which it is waited for
    seen: dict[Buffer, list[tuple[int, Touch]]] = defaultdict(list)
    for index, (_, touches) in enumerate(parts):
        clashes = (at for x in touches for at, earlier in seen[x.buffer] if x.clashes(earlier))
        if (last := max(clashes, default=-1)) > (arrivals[-1] if arrivals else -1):
            last = _last_nearby_write(parts, last, index)
            arrivals.append(max(last, waits[-MOST_AHEAD] - 1) if len(waits) >= MOST_AHEAD else last)
            waits.append(index)
        for touch in touches:
            seen[touch.buffer].append((index, touch))

    # The order within one gap between calls: (gap, number, 0 for an arrival or 1 for its wait).
    marks = [(at + 1, n, 0, arrive) for n, at in enumerate(arrivals)]
    marks += [(at, n, 1, wait) for n, at in enumerate(waits)]
    steps = [(mark[:3], call(mark[3], run)) for mark in marks]
    steps += [((at, len(waits), 0), mine) for at, (mine, _) in enumerate(parts)]
    lives = {
        buffer: (bisect_right(waits, each[0][0]), bisect_left(arrivals, each[-1][0]))
        for buffer, each in seen.items()
    }
    # Ranks that disagreed on any of this would read each other's numbers wrongly.
    label = f"plan {hash((len(waits), *((x.nbytes, life) for x, life in lives.items()))):x}"
    in_order = (each for _, each in sorted(steps, key=lambda step: step[0]))
    return [call(begin, run, label), *in_order], lives
