"""Appends an entry to the log of a run that may be training."""

import os
from collections.abc import Callable
from typing import TypeVar

from msgspec.structs import replace

from samebits.cluster.protocol.terms import PROTOCOL
from samebits.errors import Unavailable
from samebits.store import Entry, RunLog, RunState, Store
from samebits.store.lease import Lease, read_lease, write_lease

Written = TypeVar("Written", bound=Entry)

_RACES = 3  # that may be lost before the job is made to pause
_ATTEMPTS = 100


def interject(store: Store, entry_for: Callable[[RunLog], Written]) -> tuple[RunState, Written]:
    """Returns the state after the entry, and the entry.

    A leader near the store takes every next slot before a writer far from it can. So such a writer
    takes the lease: the leader resigns, and no host leads until the lease is released or lapses.
    """
    holder = f"command-{os.urandom(4).hex()}"
    try:
        for attempt in range(_ATTEMPTS):
            log = RunLog.open(store.url)
            if log.append(entry := entry_for(log)):
                return log.state, entry
            if attempt + 1 >= _RACES:
                _take_lease(store, holder)
    finally:
        if (lease := read_lease(store)).holder == holder:
            write_lease(store, replace(lease, number=lease.number + 1, released=True))
    raise Unavailable(
        f"Something wrote to {store.url} first, {_ATTEMPTS} times, so nothing was changed. "
        "Stop it, and try again."
    )


def _take_lease(store: Store, holder: str) -> None:
    """A write that loses to a renewal is tried again at once, before the next renewal is due."""
    lease = read_lease(store)
    for _ in range(_RACES):
        if lease.protocol != PROTOCOL:  # Its hosts may not know a holder with no address.
            return
        lease = write_lease(store, Lease(lease.number + 1, holder, protocol=PROTOCOL))
        if lease.holder == holder:
            return
