"""A check or a copy that one host makes for all that start together."""

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import count

from samebits.errors import SamebitsError
from samebits.store.backends.files import Store

_PASSED, _FAILED = b"passed", b"failed"
_BEATS = 10  # in a time-out


def check_once(store: Store, name: str, timeout: float, check: Callable[[], None]) -> None:
    """Calls `check`, unless another host passes it. The file `name` shows how far that one is.

    If that host fails the check, or is silent for `timeout` seconds, the others all make it.
    """
    if not store.create(name, [b"0"]) and _passes(store, name, timeout):
        return
    _with_beats(store, name, timeout, check)


def finish_in_turns(
    store: Store, name: str, timeout: float, work: Callable[[], None], is_done: Callable[[], bool]
) -> None:
    """Calls `work`, unless another host finishes it. If that fails, one other takes over."""
    for turn in count():
        if is_done():
            return
        if store.create(f"{name}.{turn}", [b"0"]):
            _with_beats(store, f"{name}.{turn}", timeout, work)
            return
        _passes(store, f"{name}.{turn}", timeout)


def _with_beats(store: Store, name: str, timeout: float, work: Callable[[], None]) -> None:
    """The file `name` keeps changing while `work` runs, and then has its outcome."""
    done, outcome = threading.Event(), _FAILED

    def beat() -> None:
        with suppress(SamebitsError):  # The last write reports a store that is down.
            for number in count(1):
                if done.wait(timeout / _BEATS):
                    return
                store.replace(name, b"%d" % number)

    beating = threading.Thread(target=beat)
    beating.start()
    try:
        work()
        outcome = _PASSED
    finally:
        done.set()
        beating.join()
        store.replace(name, outcome)


def _passes(store: Store, name: str, timeout: float) -> bool:
    last, changed = None, time.monotonic()
    while (state := store.read(name)) not in (_PASSED, _FAILED):
        if state != last:
            last, changed = state, time.monotonic()
        elif time.monotonic() > changed + timeout:
            return False
        time.sleep(min(timeout / _BEATS, 0.5))
    return state == _PASSED
