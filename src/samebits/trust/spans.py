"""Arithmetic on ranges of steps, each of which may belong to a machine."""

from collections.abc import Iterable

from samebits.trust.faults import Gap, joined


def merged(gaps: Iterable[Gap]) -> tuple[Gap, ...]:
    """The ranges that any of the gaps cover, in order, and with no machine."""
    return joined(Gap(gap.first, gap.last) for gap in gaps)


def steps_in(gaps: Iterable[Gap]) -> set[int]:
    return {step for span in merged(gaps) for step in range(span.first, span.last + 1)}


def between(gaps: Iterable[Gap], first: int, last: int) -> tuple[Gap, ...]:
    """The parts of the gaps from step `first` to step `last`."""
    return joined(Gap(max(gap.first, first), min(gap.last, last), gap.machine) for gap in gaps)


def without(gaps: Iterable[Gap], holes: Iterable[Gap]) -> tuple[Gap, ...]:
    """The parts of the gaps that no hole covers, whichever machine the hole has."""
    spans = merged(holes)
    parts = []
    for gap in gaps:
        first = gap.first
        for hole in spans:
            if hole.first <= gap.last and first <= hole.last:
                parts.append(Gap(first, hole.first - 1, gap.machine))
                first = hole.last + 1
        parts.append(Gap(first, gap.last, gap.machine))
    return joined(parts)


def last_step_of(gaps: Iterable[Gap], through: int) -> tuple[Gap, ...]:
    """The last step up to `through` that the gaps have, once for each machine that has it."""
    earlier = between(gaps, 0, through)
    last = max((gap.last for gap in earlier), default=0)
    return between(earlier, last, last)
