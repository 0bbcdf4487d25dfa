"""Copies of a bucket's files on this disk, for readers that need a whole file or a folder."""

import fcntl
import os
import tempfile
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from samebits import userfiles
from samebits.data import bucket
from samebits.data.bucket import File, Remote
from samebits.errors import Refused, Unavailable
from samebits.system import local_disk

_PIECE = 8 << 20
_THREADS = 8


@contextmanager
def opened_whole(file: File) -> Iterator[BinaryIO]:
    """For one reading from end to end. A bucket's file is copied first, and the copy not kept."""
    if isinstance(file, Path):
        with userfiles.opened(file) as own:
            yield own
        return
    with userfiles.reading(file), tempfile.TemporaryFile(dir=local_disk.folder()) as copy:
        _download(file, copy)
        yield copy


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

    def versions() -> bytes:
        status = copy.stat()
        return f"{version} {status.st_size} {status.st_mtime_ns}".encode()

    note.parent.mkdir(parents=True, exist_ok=True)
    with note.open("a+b") as noted:
        fcntl.flock(noted, fcntl.LOCK_EX)  # One of this machine's processes fetches it.
        noted.seek(0)
        if not (version and copy.exists() and noted.read() == versions()):
            with userfiles.written(copy) as written:
                _download(file, written)
            noted.truncate(0)
            noted.write(versions())
    return copy


def _download(file: Remote, copy: BinaryIO) -> None:
    size, version = file.size(), file.etag()

    def fetch(start: int) -> int:
        data = rest = memoryview(file.read_patiently(start, min(start + _PIECE, size)))
        while rest:
            rest = rest[os.pwrite(copy.fileno(), rest, start + len(data) - len(rest)) :]
        return len(data)

    pool = ThreadPoolExecutor(_THREADS)
    try:
        fetched = sum(pool.map(fetch, range(0, size, _PIECE)))
    finally:
        pool.shutdown(cancel_futures=True)
    if fetched != size or not file.is_as_listed() or file.etag() != version:
        raise Unavailable(f"{file} changed while it was read. Try again once it is complete.")
