"""Drops calls whose results nobody reads, so that a lowering needn't ask which are wanted."""

from collections.abc import Sequence

from samebits.calls.builder import Call
from samebits.calls.views import Buffer


def needed_calls(calls: Sequence[Call]) -> list[Call]:
    """The calls that have an effect, and those that they depend on."""
    wanted: set[Buffer] = set()
    kept = []
    for call in reversed(calls):
        views = list(call.views())
        written = [view.buffer for view in views if view.writes]
        if not written or not wanted.isdisjoint(written):
            wanted.update(view.buffer for view in views)
            kept.append(call)
    return kept[::-1]
