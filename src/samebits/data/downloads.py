"""Copies of a bucket's files on this disk, for readers that need a whole file or a folder."""

import fcntl
import os
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import BinaryIO

from samebits import userfiles
from samebits.data import bucket
from samebits.data.bucket import File, Remote
from samebits.errors import Refused, Unavailable
from samebits.system import local_disk

_PIECE = 8 << 20
_THREADS = 8
_NOTE = 4096  # bytes, at most
_STALLED = 20  # seconds without a piece, after which a download is no longer waited for


class _Overtaken(Exception):
    """Another process has made the same copy meanwhile, and may be reading it."""


@contextmanager
def opened_whole(file: File) -> Iterator[BinaryIO]:
    """For one reading from end to end. A bucket's file is copied first, and the copy not kept."""
    if isinstance(file, Path):
        with userfiles.opened(file) as own:
            yield own
        return
    with userfiles.reading(file), tempfile.TemporaryFile(dir=local_disk.folder()) as copy:
        checksum = _download(file, copy)
        with open(os.dup(copy.fileno()), "rb") as own:  # Its reader may close it.
            yield own
        if _checksum_of(copy) != checksum:
            raise Unavailable(f"The copy of {file} on this disk changed while it was read.")


def on_disk(path: str | os.PathLike[str]) -> Path:
    """The file itself, or for an address its copy in the cache."""
    file = bucket.file_at(path)
    return file if isinstance(file, Path) else _cached(file)


@bucket.shared_listings()
def folder_on_disk(folder: File, patterns: Sequence[str]) -> Path:
    """The folder itself, or one in the cache whose files of these patterns are the bucket's."""
    if isinstance(folder, Path):
        return folder
    if not folder.is_dir():
        if folder.exists():
            raise Refused(f"{folder} is a file. Name the folder that holds it.")
        raise Refused(f"There is no folder {folder}.")
    own = _place(folder, "files")
    copies = {_cached(file) for each in patterns for file in folder.glob(each)}
    own.mkdir(parents=True, exist_ok=True)
    for path in (path for each in patterns for path in own.glob(each)):
        if path not in copies and path.is_file() and not path.name.startswith("."):
            path.unlink(missing_ok=True)
    return own


def _place(file: Remote, tree: str) -> Path:
    names = str(file).removeprefix(bucket.SCHEME).split("/")
    if ".." in names:
        raise Refused(f"{file} leads out of its bucket.")
    home = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    return Path(home, "samebits", "buckets", tree, *filter(None, names)).absolute()


def _cached(file: Remote) -> Path:
    """A copy counts only while both it and the bucket's file are as they were when it was made."""
    file.size()  # which refuses one that isn't there
    copy, note, version = _place(file, "files"), _place(file, "versions"), file.etag()

    def on_piece() -> None:
        os.utime(noted.fileno())

    def is_current() -> bool:
        found, _, checksum = os.pread(noted.fileno(), _NOTE, 0).rpartition(b" ")
        if not (version and found == version.encode() and copy.exists()):
            return False
        with userfiles.opened(copy) as held:
            return _checksum_of(held, on_piece) == checksum

    note.parent.mkdir(parents=True, exist_ok=True)
    with note.open("a+b") as noted, suppress(_Overtaken):
        _wait_for_another(noted)
        if not is_current():
            with userfiles.written(copy) as written:
                checksum = _download(file, written, on_piece)
                if is_current():
                    raise _Overtaken
            noted.truncate(0)
            noted.write(f"{version} ".encode() + checksum)
    return copy


def _wait_for_another(noted: BinaryIO) -> None:
    """One process fetches a file for all that share the cache, as long as it touches the note."""
    touched, since = None, time.monotonic()
    while time.monotonic() < since + _STALLED:
        with suppress(BlockingIOError):
            fcntl.flock(noted, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return
        if touched != (touched := os.fstat(noted.fileno()).st_mtime_ns):
            since = time.monotonic()
        time.sleep(0.05)


def _download(file: Remote, copy: BinaryIO, on_piece: Callable[[], None] = lambda: None) -> bytes:
    """Returns the checksum of the bytes that came."""
    size, version, lengths = file.size(), file.etag(), []

    def fetch(start: int) -> bytes:
        data = file.read_patiently(start, min(start + _PIECE, size))
        rest = memoryview(data)
        while rest:
            rest = rest[os.pwrite(copy.fileno(), rest, start + len(data) - len(rest)) :]
        lengths.append(len(data))
        return data

    checksum = _over_pieces(size, fetch, on_piece)
    if sum(lengths) != size or not file.is_as_listed() or file.etag() != version:
        raise Unavailable(f"{file} changed while it was read. Try again once it is complete.")
    return checksum


def _checksum_of(copy: BinaryIO, on_piece: Callable[[], None] = lambda: None) -> bytes:
    return _over_pieces(userfiles.size_of(copy), partial(os.pread, copy.fileno(), _PIECE), on_piece)


def _over_pieces(size: int, read: Callable[[int], bytes], on_piece: Callable[[], None]) -> bytes:
    """The checksum of what `read` gives for the start of each piece."""

    def checksum(start: int) -> int:
        found = local_disk.checksum(memoryview(read(start)))
        on_piece()
        return found

    pool = ThreadPoolExecutor(_THREADS)
    try:
        checksums = list(pool.map(checksum, range(0, size, _PIECE)))
    finally:
        pool.shutdown(cancel_futures=True)
    return b"%x" % local_disk.checksum(memoryview(str(checksums).encode()))
