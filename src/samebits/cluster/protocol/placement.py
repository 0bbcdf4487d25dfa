"""Which hosts a generation runs on, and in what layout."""

from collections.abc import Sequence
from typing import Any, NamedTuple

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.context import Setup
from samebits.errors import Refused


class Placement(NamedTuple):
    hosts: tuple[m.Peer, ...]
    layout: dict[str, Any]
    ranks: tuple[int, ...]


def choose(
    setup: Setup, lineups: Sequence[tuple[m.Peer, ...]], resizing: bool
) -> Placement | m.Failure:
    """The first of `lineups` that can hold the job, or why the largest can't."""
    failures = {}
    for hosts in lineups:
        try:
            return Placement(hosts, *setup.place(hosts, resizing))
        except Refused as error:
            failures[len(hosts)] = m.Failure.of(error)
    return failures[max(failures)]
