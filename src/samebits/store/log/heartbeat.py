"""How `status` knows that a `reference` is alive. It holds no lease, so hosts ignore this."""

import threading
import time
from contextlib import suppress

import msgspec
from msgspec import Struct

from samebits.errors import SamebitsError
from samebits.store.backends.files import Store

_FOLDER = "cluster/heartbeats"
_BEATS = 4  # in a time-out


class Beat(Struct, frozen=True):
    """If a generation's writer is alive, it beats again within `seconds` of `time`."""

    time: float
    seconds: float


class Heartbeat:
    """Beats from the first generation that it is told of, until it is closed."""

    def __init__(self, store: Store, timeout: float) -> None:
        self._store, self._timeout = store.with_patience(0), timeout
        self._patience = min(timeout, threading.TIMEOUT_MAX)  # A longer wait overflows.
        self._generation = 0
        self._closed = threading.Event()
        self._thread = threading.Thread(target=self._keep_beating, daemon=True)

    def begin(self, generation: int) -> None:
        self._generation = generation
        self._beat()
        if self._thread.ident is None:
            self._thread.start()

    def close(self) -> None:
        self._closed.set()
        if self._thread.ident is not None:
            self._thread.join(self._patience)

    def _keep_beating(self) -> None:
        while not self._closed.wait(self._patience / _BEATS):
            self._beat()

    def _beat(self) -> None:
        beat = Beat(round(time.time(), 3), self._timeout)
        with suppress(SamebitsError):  # The training reports a store that stays down.
            self._store.replace(f"{_FOLDER}/{self._generation}", msgspec.json.encode(beat))


def last_beat(store: Store, generation: int) -> Beat | None:
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.json.decode(store.read(f"{_FOLDER}/{generation}") or b"", type=Beat)
    return None
