"""The states that the first releases stored in their entries."""

from collections.abc import Iterator

from msgspec.structs import replace

from samebits.store.log.entries import RunState
from samebits.trust.faults import Checks


def as_older_releases(state: RunState) -> Iterator[RunState]:
    """The state as samebits 0.2.0 and 0.1.0 wrote it, each without the keys that came later."""
    yield replace(state, checks=replace(state.checks, since={}, gaps=(), turns={}))
    if current := state.current:
        hosts = tuple(replace(host, hostname="") for host in current.hosts)
        current = replace(current, hosts=hosts, retention=None, quarantined=(), streaks=())
    yield replace(state, current=current, damaged=(), checks=Checks())
