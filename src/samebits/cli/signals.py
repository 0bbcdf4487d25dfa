"""Stop signals that come before a job has begun to handle them, or after it has ended."""

import os
import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager

from samebits.errors import Unavailable
from samebits.transport.processes import STOP_SIGNALS


@contextmanager
def last_job() -> Iterator[None]:
    """For a job that the process ends with. Schedulers read its exit code, so a signal in here
    gives the code that says to run it again, and one after this changes nothing."""
    for number in STOP_SIGNALS:
        signal.signal(number, _leave)
    try:
        yield
    finally:
        _ignore()


def _leave(number: int, _: object) -> None:
    _ignore()
    if number == signal.SIGTERM:  # a grace period may be short
        os._exit(Unavailable.exit_code)
    sys.exit(Unavailable.exit_code)


def _ignore() -> None:
    for number in STOP_SIGNALS:
        signal.signal(number, signal.SIG_IGN)
