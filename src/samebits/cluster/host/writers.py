"""Who can write to the run: a host shows that it can by leaving its public key in the store.

Whoever can read the run has its secret, but can neither add a key nor use one that is there.
"""

import os
import time
from collections.abc import Collection, Sequence
from contextlib import suppress

from samebits.cluster.host import secret
from samebits.errors import Rejected, SamebitsError
from samebits.store import Store
from samebits.transport.key_pairs import KEY_BYTES, KeyPair

KEYS = "cluster/keys"
HOME = "cluster/home"  # the secret's stamp in this copy of the run, and the keys that came with it
LOOKS = 3  # One miss could be a passing fault of the store.
SWEEP_EVERY = 16  # generations
SWEEP_SECONDS = 3600.0  # and so often, since a fleet's generation outlasts its hosts
_UNSTAMPED = b"\n"


def drop_foreign_keys(store: Store) -> set[str]:
    """Deletes the keys that came with a copy of the run, and returns them in hex.

    Their hosts could write only elsewhere. A host does this before it enrols, so until `HOME` is
    right, the store has just the keys that came. One of release 0.5.0 doesn't say where it was
    written, so it goes at every start. A host that can write here puts its own back.
    """
    keys = store.details(KEYS)
    here = str(store.retry("read", secret.NAME, lambda: store.backend.stamp(secret.NAME)))
    stamp, *foreign = _home(store)
    if stamp != here:
        foreign = list(keys)
        record = os.fsencode("\n".join([here, *keys]))
        store.retry("write", HOME, lambda: store.backend.replace(HOME, record))
    doubted = [x for x, file in keys.items() if x in foreign or file.size == len(_UNSTAMPED)]
    store.each(store.delete, [f"{KEYS}/{name}" for name in doubted])
    return set(foreign)


def enrol(store: Store) -> KeyPair:
    """A new key pair, which the run's other hosts will accept."""
    pair = KeyPair(os.urandom(KEY_BYTES))
    _write(store, pair.public)
    return pair


def withdraw(store: Store, key: bytes) -> None:
    """A key that is left behind does no harm: its private half ends with its host."""
    with suppress(SamebitsError):
        store.delete(_name(key))


def is_denied(store: Store, key: bytes, seconds: float) -> bool:
    """Whether the store denies each of this host's writes for `seconds`. An outage doesn't."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        try:
            store.backend.create(_name(key), [memoryview(_UNSTAMPED)], False)
        except OSError as error:
            if isinstance(error, Rejected | PermissionError):
                time.sleep(seconds / 10)
                continue
        return False
    return True


class LostKeys:
    """Deletes the keys that killed hosts have left. A living host puts its own back."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._unused: set[str] = set()  # at the last sweep

    def sweep(self, used: Collection[bytes]) -> None:
        """A key goes only when it is unused for the second time, as its host may be joining."""
        store = self._store
        with suppress(SamebitsError):
            unused = {f"{KEYS}/{name}" for name in store.files(KEYS)} - set(map(_name, used))
            lost, self._unused = unused & self._unused, unused - self._unused
            store.each(store.delete, sorted(lost))


def look_up(store: Store, own: bytes, keys: Sequence[bytes]) -> dict[bytes, bool]:
    """Whether each of `keys`, and our `own`, was there. While the store fails there are no answers.

    Their hosts will look for ours in turn, so it is put back if it has been deleted. A key
    with the stamp of another copy of the run doesn't count.
    """

    def is_there(key: bytes) -> bool:
        return any(store.appeared(_name(key)) in (stamped, _UNSTAMPED) for _ in range(LOOKS))

    try:
        stamped = _stamped(store)
        found = dict(zip([own, *keys], store.each(is_there, [own, *keys]), strict=True))
        if not found[own]:
            _write(store, own)
    except SamebitsError:
        return {}
    return found


def _write(store: Store, key: bytes) -> None:
    if store.claim(_name(key), stamped := _stamped(store)) != stamped:
        store.replace(_name(key), stamped)


def _stamped(store: Store) -> bytes:
    """What a key's file holds if it was written in this copy of the run."""
    return os.fsencode(_home(store)[0]) + _UNSTAMPED


def _home(store: Store) -> list[str]:
    return os.fsdecode(store.appeared(HOME) or b"").split("\n")


def _name(key: bytes) -> str:
    return f"{KEYS}/{key.hex()}"
