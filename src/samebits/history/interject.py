"""Appends an entry to the log of a run that may be training."""

import copy
import os
import time
from collections.abc import Callable
from typing import TypeVar

from msgspec.structs import replace

from samebits.audit.activity import said_by
from samebits.cluster.protocol.terms import PROTOCOL, TIMEOUT
from samebits.compat.old_generations import require_no_earlier_generation
from samebits.config import LONGEST_TIMEOUT, Cluster
from samebits.errors import Unavailable
from samebits.store import Store
from samebits.store.evidence.children import Notes
from samebits.store.log.entries import Entry, Rewound, RunState
from samebits.store.log.lease import Lease, read_lease, require_no_other_release, write_lease
from samebits.store.log.run_log import RunLog
from samebits.store.restores.incoming import finish_incoming

Written = TypeVar("Written", bound=Entry)

_RACES = 3  # that may be lost before the job is made to pause
_ATTEMPTS = 100


def interject(
    store: Store, entry_for: Callable[[RunLog], Written], *, can_wait: bool = True
) -> tuple[RunState, Written]:
    """Returns the state after the entry, and the entry. `store`, unused so far, takes the time-out
    of the job's hosts.

    A leader near the store takes every next slot before a writer far from it can. So such a writer
    borrows the lease. The job trains on, and its leader leaves the log alone until the lease is
    handed back or lapses. After a rewind it is released instead, since that leader is fenced.

    An entry that `can_wait` is refused under an earlier release's generation, which it would end.
    A rewind ends any generation.
    """
    finish_incoming(copy.copy(store))  # The run may be a backup that was cut off.
    take_jobs_timeout(store)
    require_no_other_release(store, PROTOCOL)
    holder = f"command-{os.urandom(4).hex()}"
    lender, fenced = Lease(0, released=True), False
    try:
        for attempt in range(_ATTEMPTS):
            log = RunLog(store)
            evidence = log.state.rechecks
            entry = entry_for(log)
            if can_wait and not isinstance(entry, Rewound):
                require_no_earlier_generation(log)
            if is_logged := _append(log, entry):
                fenced = isinstance(entry, Rewound)
                break
            if attempt + 1 >= _RACES:
                lender = _borrow_lease(store, holder) or lender
    finally:
        if (lease := read_lease(store)).holder == holder:
            after = replace(lease, released=True) if fenced else lender
            write_lease(store, replace(after, number=lease.number + 1))
    if is_logged:
        if log.state.rechecks != evidence:
            Notes(store).update(log.state)
        return log.state, entry
    raise Unavailable(
        f"Something wrote to {store.url} first, {_ATTEMPTS} times, so nothing was changed. "
        "Stop it, and try again."
    )


def _append(log: RunLog, entry: Entry) -> bool:
    try:
        return log.append(entry)
    except Unavailable as error:  # The entry may be stored, or an intent that leads to it.
        raise type(error)(
            f"{error} This change may take effect even if you don't, and a second try may then "
            "find nothing to change."
        ) from None


def take_jobs_timeout(store: Store) -> None:
    """Gives `store` the time-out of the job's hosts. The store must be unused so far."""
    current = RunLog.open(store.url).state.current
    recorded = (current.settings if current else {}).get(TIMEOUT, Cluster().timeout)
    store.timeout = min(recorded, LONGEST_TIMEOUT)


def _borrow_lease(store: Store, holder: str) -> Lease | None:
    """Takes or renews it. Returns the lease that it replaced, if that was another's.

    A write that loses to a renewal is tried again at once, before the next renewal is due.
    """
    lease = read_lease(store)
    for _ in range(_RACES):
        if lease.protocol != PROTOCOL:  # Its hosts may not know a holder with no address.
            break
        if lease.borrowed and lease.holder != holder:  # The leader is holding off already.
            break
        last, lease = lease, write_lease(store, _borrowed(lease, holder))
        if lease.holder == holder:
            return None if last.holder == holder else last
    return None


def _borrowed(lease: Lease, holder: str) -> Lease:
    """The lease that a command takes from the job's leader.

    It tells onlookers what the job's own did, and lapses as soon, in case both are killed.
    """
    now = time.time()
    if lease.released or not said_by(lease, now):
        return Lease(lease.number + 1, holder, protocol=PROTOCOL)
    return replace(lease, number=lease.number + 1, holder=holder, address="", time=now)
