"""Compares histories. A history is the spec that each step has, in order. No I/O."""

from collections.abc import Sequence

from samebits.store.log.entries import Amended

NEVER = 2**48  # later than any step


def last_same_step(ours: Sequence[Amended], theirs: Sequence[Amended]) -> int:
    """The step after which two lists of settled amendments first give other specs, or `NEVER`."""
    for after in sorted({each.after or 0 for each in (*ours, *theirs)}):
        if _spec_after(ours, after) != _spec_after(theirs, after):
            return after
    return NEVER


def _spec_after(amendments: Sequence[Amended], step: int) -> str | None:
    """The hash of the spec that follows `step`, or None for the run's first."""
    return next((each.spec for each in reversed(amendments) if (each.after or 0) <= step), None)
