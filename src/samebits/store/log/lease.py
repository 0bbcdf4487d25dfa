"""The lease's files: the one with the highest number says which host leads."""

import time
from contextlib import suppress

import msgspec
from msgspec import Struct

from samebits.errors import Refused
from samebits.store.backends.files import Store

LEASES = "cluster/leases"


class Lease(Struct, frozen=True):
    """The lease is the file with the highest number. Taking or renewing it creates the next.

    Every release must be able to read it, so fields are only ever added, with defaults.

    Five of them are for onlookers: what the job was doing at `time` by the writer's clock, when the
    log had so many `entries`, and within how many `seconds` a job that is alive writes the next.
    A holder that `renews_soon` promises to write the next well within its silence limit.
    """

    number: int
    holder: str = ""
    address: str = ""
    released: bool = False
    protocol: str = "1"
    activity: str = ""
    detail: str = ""
    seconds: float = 0.0
    time: float = 0.0
    renews_soon: bool = False
    entries: int = 0

    @property
    def borrowed(self) -> bool:
        """Whether a command such as `prune` holds it, to get a turn at the log."""
        return bool(self.holder) and not self.address and not self.released


def read_lease(store: Store) -> Lease:
    missing = None
    while numbers := _numbers(store):
        data = store.read(_name(numbers[-1]))
        if data is None and numbers[-1] != missing:  # Deleted since the listing: look again.
            missing = numbers[-1]
            continue
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            if (lease := msgspec.json.decode(data or b"", type=Lease)).number == numbers[-1]:
                return lease
        return Lease(numbers[-1], released=True)  # A damaged one holds nothing of value.
    return Lease(0, released=True)


def write_lease(store: Store, lease: Lease) -> Lease:
    """Returns the lease afterwards, which is this one unless someone else was first."""
    # Creating proves little: a host that slept may create a number that was deleted long ago.
    created = store.create(_name(lease.number), [msgspec.json.encode(lease)])
    numbers = _numbers(store) if created else []
    if numbers[-1:] != [lease.number]:
        return read_lease(store)
    for number in numbers[:-2]:  # Two stay, so that a listing made meanwhile finds one.
        store.delete(_name(number))
    return lease


def renewed_lease(store: Store, timeout: float) -> Lease | None:
    """The lease, if it is being renewed. It waits out a holder that is silent.

    A refused call would prove nothing: the holder's address may be its own machine's loopback.
    """
    first = read_lease(store)
    if first.released:
        return None
    timeout = first.seconds or timeout  # The job renews by its own time-out.
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        time.sleep(timeout / 60)
        if (lease := read_lease(store)).released:
            return None
        if lease != first:
            return lease
    return None


def require_idle(store: Store, timeout: float) -> None:
    if lease := renewed_lease(store, timeout):
        raise Refused(
            f"The run in {store.url} is being trained, led by host {lease.holder}. Stop that "
            "job first, or use another --run. To check its steps, use `samebits replay`."
        )


def _numbers(store: Store) -> list[int]:
    """A file under any other name than a lease's is a stray, and is ignored."""
    names = [name for name in store.files(LEASES) if name.isdecimal()]
    return sorted(int(name) for name in names if _name(int(name)) == f"{LEASES}/{name}")


def _name(number: int) -> str:
    return f"{LEASES}/{number:012d}"


def require_no_other_release(store: Store, protocol: str) -> None:
    """Refuses a command's entry while another release trains the run.

    Its hosts may not be able to read the entry, and would then end without a save.
    """
    is_ours = read_lease(store).protocol == protocol
    lease = None if is_ours else renewed_lease(store, store.timeout)  # It may have a new holder.
    if lease and lease.protocol != protocol:
        raise Refused(
            f"Another release of samebits is training the run in {store.url}, so nothing was "
            "changed. Give the command with the hosts' release, or stop the job first."
        )
