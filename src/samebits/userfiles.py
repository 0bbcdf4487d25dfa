"""Files that a user names. A failure names the file, and output appears whole or not at all."""

import errno
import os
import re
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from samebits.errors import Refused, Unavailable

# What a network file system or a strained machine gives, and may not give the next time.
_PASSING = frozenset(
    {errno.ESTALE, errno.EIO, errno.ETIMEDOUT, errno.ENOTCONN, errno.ECONNRESET}
    | {errno.ECONNABORTED, errno.EHOSTDOWN, errno.EHOSTUNREACH, errno.ENETDOWN, errno.ENETUNREACH}
    | {errno.EAGAIN, errno.ENOMEM, errno.ENFILE}
)


def expanded(path: str | os.PathLike[str]) -> Path:
    """`path` with `~` replaced. Unlike `Path.expanduser`, it leaves an unknown `~name` alone."""
    return Path(os.path.expanduser(path))


def destination(path: str | os.PathLike[str]) -> Path:
    """Where to write an output. Call it before the work that makes the output."""
    # pathlib has already made "s3:/a" of "s3://a", if the address went through it.
    if address := re.match(r"([A-Za-z][\w+.-]+):/+(.*)", os.fspath(path), re.DOTALL):
        raise Refused(
            f"Can't write {address[1]}://{address[2]}: only a run can be written to a bucket. "
            "Name a path on a disk, and copy the output from there."
        )
    return expanded(path)


@contextmanager
def opened(path: Path) -> Iterator[BinaryIO]:
    """`path` for reading, with a failure as a refusal, unless it is one that may pass."""
    try:
        with path.open("rb") as file:
            yield file
    except OSError as error:
        kind = Unavailable if error.errno in _PASSING else Refused
        raise kind(f"Can't read {path}: {error.strerror or error}.") from None


def size_of(file: BinaryIO) -> int:
    return os.fstat(file.fileno()).st_size


def read_text(path: Path, most_mib: int) -> str:
    """A UTF-8 file's text, without any byte order mark."""
    with opened(path) as file:
        raw = file.read((most_mib << 20) + 1)
    if len(raw) > most_mib << 20:
        raise Refused(f"{path} is over {most_mib} MiB, the limit for such a file.")
    try:
        return raw.decode("utf-8-sig")
    except UnicodeDecodeError:
        raise Refused(f"{path} is not UTF-8 text. Save it as UTF-8.") from None


@contextmanager
def written(path: Path) -> Iterator[BinaryIO]:
    """A file to write, which takes the name `path` once it is complete and on the disk."""
    path = destination(path)
    partial = path.with_name(f".{path.name}.{os.getpid()}.partial")
    try:
        _require_plain(path)
        path.parent.mkdir(parents=True, exist_ok=True)
        with partial.open("wb", buffering=1 << 20) as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        partial.replace(path)
    except OSError as error:
        raise Refused(f"Can't write {path}: {error.strerror or error}.") from None
    finally:
        with suppress(OSError):
            partial.unlink()


def _require_plain(path: Path) -> None:
    """A rename would put a file in the place of a device or a pipe, for every other program too."""
    stream = path.is_symlink() and os.readlink(path).startswith("/proc/")  # as /dev/stdout is
    if stream or (path.exists() and not path.is_file()):
        raise Refused(f"Can't write {path}: it is not a regular file. Name a file on a disk.")
