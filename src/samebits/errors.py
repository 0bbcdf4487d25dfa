"""The errors that samebits raises. Each kind has the exit code that the command line gives it."""

from collections.abc import Iterator
from contextlib import contextmanager


class SamebitsError(Exception):
    """A failure that would repeat if the same command were run again."""

    exit_code = 1


class Refused(SamebitsError):
    """Bad input or a mismatch, found before it could change a run."""

    exit_code = 2


class NoMemory(Refused):
    """The work doesn't fit in memory, in the way that it was asked for."""


class Denied(Refused):
    """A file may not be read or written. That may pass, and says nothing of whether it exists."""


class Rejected(OSError):
    """The service turned a request down. It may be a wrong setting, or it may pass.

    The text says which settings to check.
    """


class NoBucket(Rejected):
    """The service knows no such bucket. A server that started without its drive says so too."""


class Throttled(OSError):
    """The service asked for fewer requests. That says nothing about the file or the keys."""


class Damaged(SamebitsError):
    """Stored bytes are missing, or are not the ones that were written."""

    exit_code = 3


class Diverged(SamebitsError):
    """Bits that must be equal differ: bad hardware or a bug."""

    exit_code = 4


class NonFinite(SamebitsError):
    """A step's loss or gradient is infinite or NaN, and the spec says to stop."""

    exit_code = 5


class Unavailable(SamebitsError):
    """A store, host or network failed. Nothing saved is lost, and trying again may work."""

    exit_code = 75  # EX_TEMPFAIL in sysexits.h


class Full(Unavailable):
    """The store has no space left."""


@contextmanager
def unless_absent() -> Iterator[None]:
    """Skips the rest of a block whose input is absent or unusable, but never for a denial."""
    try:
        yield
    except Denied:
        raise
    except Refused:
        pass
