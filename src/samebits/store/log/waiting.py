"""Lets hosts that have no leader count each other, while an older release's job has the lease.

Each keeps an empty file that is named for the last lease that it saw, so no clock is needed.
"""

from samebits.store.backends.files import Store

WAITING = "cluster/waiting"
LATELY = 4  # leases, of which a leader writes about so many in a time-out
LONG_AGO = 40


def count_waiting(store: Store, name: str, number: int) -> int:
    """Notes that host `name` has seen the lease of that `number`, and counts those that have."""
    store.create(f"{WAITING}/{number}-{name}", [b""])
    waiting = {name}
    for file in store.list(WAITING):
        seen, _, host = file.partition("-")
        if not seen.isdecimal():
            continue
        age = abs(number - int(seen))
        if age > (0 if host == name else LONG_AGO):
            store.delete(f"{WAITING}/{file}")
        elif age <= LATELY:
            waiting.add(host)
    return len(waiting)
