"""Holds a run's lease through a long command, so that no host leads the job meanwhile."""

import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from msgspec.structs import replace

from samebits.cluster.protocol.terms import PROTOCOL
from samebits.config import Cluster
from samebits.errors import Damaged, Refused, SamebitsError, Unavailable
from samebits.history.interject import take_jobs_timeout
from samebits.store import Store
from samebits.store.log.lease import (
    Lease,
    read_lease,
    renewed_lease,
    require_no_other_release,
    write_lease,
)

_TRIES = 100  # against a leader's renewals
_RENEWALS = 6  # in a time-out


@contextmanager
def holding_the_lease(store: Store) -> Iterator[Callable[[], None]]:
    """Gives a function that raises if the lease has been lost, as after a long pause.

    If this process is killed, the lease lapses after the job's time-out. The `store` must be unused
    so far, and serve nothing else.
    """
    store.timeout = Cluster().timeout
    with suppress(Damaged, Refused):  # The run's log may be damaged or gone.
        take_jobs_timeout(store)
    require_no_other_release(store, PROTOCOL)
    ours = Lease(0, f"command-{os.urandom(4).hex()}", protocol=PROTOCOL, seconds=store.timeout)
    _take(store, ours)
    done = threading.Event()

    def write(released: bool) -> None:
        with suppress(SamebitsError):  # It then lapses.
            if (last := read_lease(store)).holder == ours.holder:
                write_lease(store, replace(ours, number=last.number + 1, released=released))

    def renew() -> None:
        while not done.wait(store.timeout / _RENEWALS):
            write(released=False)

    def require_it() -> None:
        if read_lease(store).holder != ours.holder:
            raise Unavailable(f"This command has lost the lease of {store.url}. Run it again.")

    renewer = threading.Thread(target=renew, daemon=True)
    renewer.start()
    try:
        yield require_it
    finally:
        done.set()
        renewer.join()
        write(released=True)


def _take(store: Store, ours: Lease) -> None:
    """Takes it from a leader at once, and from another command only once that is silent."""
    lease = read_lease(store)
    for _ in range(_TRIES):
        if lease.borrowed and (renewed := renewed_lease(store, store.timeout)) and renewed.borrowed:
            break
        lease = write_lease(store, replace(ours, number=lease.number + 1))
        if lease.holder == ours.holder:
            return
    raise Unavailable(f"Another command is writing to {store.url}. Try again once it has ended.")
