"""The limit on a process's open files."""

import errno
import os
import resource

from samebits.errors import Refused

_FILES_A_RANK = 2  # its port and its pipe
_OTHER_FILES = 32  # event loops, shared memory, held shards, data and the store


def raise_file_limit() -> None:
    """The usual limit of 1,024 open files is too few for a rank with 256 peers."""
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


def require_files(ranks: int) -> None:
    """Refuse at once a limit under which this machine's `ranks` can't even be started."""
    raise_file_limit()
    needed = len(os.listdir("/proc/self/fd")) + _FILES_A_RANK * ranks + _OTHER_FILES
    if resource.getrlimit(resource.RLIMIT_NOFILE)[0] < needed:
        raise _too_few(f"the job needs at least {needed}")


def out_of_files(error: BaseException) -> Refused | None:
    """What to tell the user, if the limit is what caused `error`."""
    reached = isinstance(error, OSError) and error.errno == errno.EMFILE
    return _too_few("that is too few") if reached else None


def _too_few(problem: str) -> Refused:
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return Refused(
        f"A process may have {limit} open files, and {problem}. "
        "Raise the limit (`ulimit -n`, and `ulimit -Hn` as root), or use fewer ranks."
    )
