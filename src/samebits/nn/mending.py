"""Lets a stored run's script be traced with the mistakes that its release made.

Each fix that changes what the same code traces to asks `mended()`. An unedited model then gives
its run's graph exactly, so an upgrade never has to excuse a difference.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

UNMENDED_RELEASE = "0.3.0"

_MENDED = ContextVar("mended", default=True)
_MENDED_LAYOUT = ContextVar("mended_layout", default=True)


def mended() -> bool:
    return _MENDED.get()


def mended_layout() -> bool:
    """For the fixes that only change which parameters a checkpoint has."""
    return mended() and _MENDED_LAYOUT.get()


@contextmanager
def unmended(only_layout: bool = False) -> Iterator[None]:
    """Traces as `UNMENDED_RELEASE` did, or with every fix that its checkpoints can take."""
    switch = _MENDED_LAYOUT if only_layout else _MENDED
    token = switch.set(False)
    try:
        yield
    finally:
        switch.reset(token)
