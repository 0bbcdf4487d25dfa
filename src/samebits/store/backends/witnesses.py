"""Tells a file that can't be read from a store that can't, by reading other files like it."""

import errno
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from samebits.store.backends.backend import Backend

DENIED = (errno.EACCES, errno.EPERM, errno.EROFS, errno.EEXIST)
BAD_MEDIUM = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)
DESCRIPTION = ("specs", "log")  # A run has files in these for as long as it exists.
LASTING = (*DESCRIPTION, "sources", "checkpoints", "weights", "rows", "log-incoming")
FIRST_ENTRY = "log/000000/000000000.json"
_MOST_FOLDERS = 4
_MOST_BYTES = 64 << 20


def fails_alone(backend: Backend, name: str, attempt: Callable[[], object], hasty: bool) -> bool:
    """Whether `attempt` fails once more, just after a file like this one has been read.

    A gateway may be cutting long replies, so a bucket's file that is longer than that one is read
    in pieces. There a `hasty` reader only compares one checkpoint's file with another.
    """
    witnesses = _witnesses(backend, name, hasty)
    if backend.remote:
        witnesses.sort(key=lambda each: _size(backend, each), reverse=True)
    witness = next((each for each in witnesses if _reads(backend, each)), None)
    if witness is None:
        return False
    try:
        if backend.remote and 0 < (length := _size(backend, witness)) < _size(backend, name):
            _read_in_pieces(backend, name, length)
        else:
            attempt()
    except OSError as error:
        return error.errno in (*BAD_MEDIUM, *DENIED)
    return False


def _witnesses(backend: Backend, name: str, hasty: bool) -> list[str]:
    """The other files to compare `name` with.

    A checkpoint's file is compared with other checkpoints': they may have their own disk.
    """
    top = name.partition("/")[0]
    if top == "checkpoints" and (alike := _in_other_checkpoints(backend, name)):
        return alike
    if top not in (*LASTING, "log-packs") or (backend.remote and hasty):
        return []
    specs = (f"specs/{file}" for file in backend.list("specs", False))
    return [file for file in (*specs, FIRST_ENTRY) if file != name]


def _in_other_checkpoints(backend: Backend, name: str) -> list[str]:
    own, alike = os.path.basename(name), []
    for folder in sorted(backend.list("checkpoints", True))[-_MOST_FOLDERS:]:
        try:
            files = sorted(backend.list(f"checkpoints/{folder}", False))
        except OSError:  # The damage may be in that folder itself.
            continue
        files = [file for file in files if Path(file).suffix == Path(own).suffix]
        alike += [f"checkpoints/{folder}/{file}" for file in files if file in (own, files[0])]
    return [file for file in alike if file != name]


def _size(backend: Backend, name: str) -> int:
    with suppress(OSError):
        return backend.size(name) or 0
    return 0


def _reads(backend: Backend, name: str) -> bool:
    with suppress(OSError):
        return bool(backend.read(name, _MOST_BYTES))
    return False


def _read_in_pieces(backend: Backend, name: str, length: int) -> None:
    piece, offset = memoryview(bytearray(min(length, _MOST_BYTES))), 0
    while backend.read_into(name, offset, [piece]) == len(piece):
        offset += len(piece)
