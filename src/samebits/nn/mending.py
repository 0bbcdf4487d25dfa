"""Lets a stored run's script be traced with the mistakes that its release made.

Each fix that changes what the same code traces to asks `mended()`. An unedited model then gives
its run's graph exactly, so an upgrade never has to excuse a difference.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

UNMENDED_RELEASE = "0.3.0"

_MENDED = ContextVar("mended", default=True)


def mended() -> bool:
    return _MENDED.get()


@contextmanager
def unmended() -> Iterator[None]:
    """Traces as `UNMENDED_RELEASE` did."""
    token = _MENDED.set(False)
    try:
        yield
    finally:
        _MENDED.reset(token)
