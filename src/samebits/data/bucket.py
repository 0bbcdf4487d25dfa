"""A user's files in an S3-compatible bucket. Tokens are read by range, and ahead of their use."""

import io
import math
import os
import posixpath
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field, replace
from fnmatch import fnmatchcase
from functools import cached_property
from glob import escape, has_magic
from pathlib import Path, PurePosixPath
from time import monotonic, sleep
from typing import TYPE_CHECKING, Any, BinaryIO, TypeVar

from samebits import userfiles
from samebits.errors import Denied, NoBucket, Refused, Rejected, Throttled, Unavailable
from samebits.system.signals import interruptible

if TYPE_CHECKING:
    from samebits.store.backends.bucket import Bucket
    from samebits.store.backends.listings import Listed, Listing
    from samebits.store.backends.s3_uploads import Uploads

Answer = TypeVar("Answer")

SCHEME = "s3://"
REQUESTS = 16  # that a process has under way at a time
_TIMEOUT = 30  # seconds, for an answer
_FIRST_PATIENCE = 3  # seconds that a listing or a header is asked for
_OUTAGE = 120  # seconds that a needed range is asked for. A host that is cut off holds all up.
_MOST_AHEAD = 1024  # ranges that wait to be read
_MOST_KEPT = 16  # ranges that were read, and that the next rows of a held-out set are in
_IN_MID_RUN = ContextVar("in_mid_run", default=False)
_SHARED: ContextVar[dict[str, "_Bucket"] | None] = ContextVar("shared_buckets", default=None)


class _Gone(OSError):
    """The store's own word that it has no such object. It may be just being replaced."""


class _Bucket:
    """A client, and the folders that it has listed. Each process makes a client of its own."""

    def __init__(self, url: str, worked: bool = False) -> None:
        self.url = url
        self._worked = worked  # for the process that this is a copy from
        self._answered = worked
        self._listings: dict[tuple[str, str], Listing] = {}

    def __reduce__(self) -> tuple[Any, ...]:
        return _Bucket, (self.url, self._answered), {"_listings": dict(self._listings)}

    def ask(
        self, key: str, request: Callable[["Bucket"], Answer], patience: float, verb: str = "read"
    ) -> Answer:
        """Tries for `patience` seconds after a failure, and longer if throttled or in mid-run."""
        if patience and self._worked:
            patience = _OUTAGE
        began = math.inf
        while True:
            try:
                answer = interruptible(lambda: request(self._client))
            except OSError as error:
                began = min(began, monotonic())
                problem = f"Can't {verb} {self.url}/{key}: {error}."
                if patience and isinstance(error, Throttled):
                    patience = _OUTAGE
                if monotonic() >= began + patience:
                    never_worked = isinstance(error, Rejected) and patience <= _FIRST_PATIENCE
                    if isinstance(error, _Gone) or (never_worked and isinstance(error, NoBucket)):
                        raise Refused(problem) from None
                    if never_worked:
                        raise Denied(problem) from None
                    raise Unavailable(f"{problem} It was tried for {patience} s.") from None
            else:
                self._answered = True
                return answer
            sleep(1)

    def without_listings(self) -> "_Bucket":
        bucket = _Bucket(self.url, self._answered)
        bucket._client = self._client
        return bucket

    def listing(self, folder: str, start: str = "") -> "Listing":
        """What is in a folder, or those of its names that begin with `start`."""
        if (folder, start) not in self._listings:
            found = self.ask(folder, lambda client: client.listing(folder, start), _FIRST_PATIENCE)
            self._listings[folder, start] = found
        return self._listings[folder, start]

    def listed(self, key: str) -> "Listed | None":
        """One file and its companions are looked up by name. For more, one listing spares many."""
        folder, _, name = key.rpartition("/")
        stem = name.partition(".")[0]
        is_alone = not self._listings or (folder, stem) in self._listings
        return self.listing(folder, stem if is_alone else "").files.get(key)

    @cached_property
    def _client(self) -> "Bucket":
        try:
            from samebits.store.backends.bucket import Bucket
        except ModuleNotFoundError:
            raise Refused(f"{self.url} needs an extra: pip install 'samebits[s3]'.") from None
        return Bucket(self.url, _TIMEOUT)


@dataclass(frozen=True)
class Remote:
    """An object in a bucket, with as much of `Path`'s interface as its readers need."""

    url: str
    _bucket: _Bucket = field(compare=False, repr=False)

    def __str__(self) -> str:
        return self.url

    @property
    def name(self) -> str:
        return self.url.rpartition("/")[2]

    @property
    def stem(self) -> str:
        return PurePosixPath(self.name).stem

    @property
    def suffix(self) -> str:
        return PurePosixPath(self.name).suffix

    def with_name(self, name: str) -> "Remote":
        return replace(self, url=self.url.removesuffix(self.name) + name)

    def with_suffix(self, suffix: str) -> "Remote":
        return self.with_name(self.stem + suffix)

    def __truediv__(self, name: str) -> "Remote":
        return replace(self, url=f"{self._bucket.url}/{posixpath.normpath(f'{self._key}/{name}')}")

    @property
    def parent(self) -> "Remote":
        return self / ".."

    def afresh(self) -> "Remote":
        """The same object, without what earlier listings said."""
        return replace(self, _bucket=self._bucket.without_listings())

    @property
    def is_root(self) -> bool:
        return self._key == "."

    def is_dir(self) -> bool:
        return any(self._bucket.listing("" if self.is_root else self._key))

    def glob(self, pattern: str) -> list["Remote"]:
        """The files in this folder that fit."""
        return matching(f"{escape(self.url)}/{pattern}")

    def is_file(self) -> bool:
        return self.exists()

    def is_as_listed(self) -> bool:
        """Whether the object is still the one that was first found under its name."""
        then, now = (each._bucket.listed(self._key) for each in (self, self.afresh()))
        return bool(then and now and (then.size, then.etag) == (now.size, now.etag))

    def write(
        self,
        request: Callable[["Uploads", str], Answer],
        is_first: bool = False,
        patience: float | None = None,
    ) -> Answer:
        """One request of an upload, which is given this key. A denial of the first is final."""
        if patience is None:
            patience = _FIRST_PATIENCE if is_first else _OUTAGE
        return self._bucket.ask(
            self._key, lambda x: request(x.uploads, self._key), patience, "write"
        )

    def unlink(self, is_first: bool = False) -> None:
        patience = _FIRST_PATIENCE if is_first else _OUTAGE
        self._bucket.ask(self._key, lambda x: x.unlink(self._key), patience, "delete")

    def exists(self) -> bool:
        return self._bucket.listed(self._key) is not None

    def listed(self) -> "Listed | None":
        return self._bucket.listed(self._key)

    def size(self) -> int:
        if not (listed := self._bucket.listed(self._key)):
            raise Refused(f"There is no file {self}.")
        return listed.size

    def etag(self) -> str | None:
        listed = self._bucket.listed(self._key)
        return self._bucket.ask(self._key, lambda client: client.etag(self._key, listed), _OUTAGE)

    def read(self, start: int, stop: int, patience: float = 0) -> bytes:
        """These bytes, or fewer if the object ends among them."""
        listed = self._bucket.listed(self._key)

        def request(client: "Bucket") -> bytes:
            data = bytes(client.read_range(self._key, start, stop, listed))
            if start < stop and not data and client.size(self._key, listed) is None:
                raise _Gone("it is gone. Restore the file")
            return data

        return self._bucket.ask(self._key, request, patience)

    def read_if_there(self, most: int) -> bytes | None:
        """A small file as it is now, whatever a listing said."""
        return self._bucket.ask(self._key, lambda x: x.read(self._key, most), _FIRST_PATIENCE)

    def read_patiently(self, start: int, stop: int) -> bytes:
        """`read`, of a file that has been read before, so that a failure or a denial may pass."""
        return self.read(start, stop, _OUTAGE)

    @property
    def _key(self) -> str:
        return self.url[len(self._bucket.url) + 1 :]


File = Path | Remote
OnFolder = Callable[[File], None]  # It gets each folder that a pattern for files matches.


@contextmanager
def in_mid_run() -> Iterator[None]:
    """Files that are found here are a run's own, so a failure or a denial is expected to pass."""
    mid_run, shared = _IN_MID_RUN.set(True), _SHARED.set({})
    try:
        yield
    finally:
        _SHARED.reset(shared)
        _IN_MID_RUN.reset(mid_run)


@contextmanager
def shared_listings() -> Iterator[None]:
    """Files that are found here share a client for each bucket, and a listing of each folder."""
    outer = _SHARED.get()
    token = _SHARED.set({} if outer is None else outer)
    try:
        yield
    finally:
        _SHARED.reset(token)


def named(url: str) -> Remote:
    """The object at `url`, whether or not there is one."""
    name, _, key = url.removeprefix(SCHEME).partition("/")
    bucket = _Bucket(SCHEME + name, _IN_MID_RUN.get())
    if (shared := _SHARED.get()) is not None:
        bucket = shared.setdefault(name, bucket)
    key = posixpath.normpath(key)  # A disk reads "a//b" and "a/./b" as "a/b".
    return Remote(f"{bucket.url}/{key}", bucket)


def file_at(path: str | os.PathLike[str]) -> File:
    """The file or folder that a user means, whether or not there is one."""
    if (url := userfiles.address(path)) is None:
        return userfiles.expanded(path)
    if not url.startswith(SCHEME):
        raise Refused(f"Can't use {url}: files are on a disk or at s3:// only.")
    return named(url)


def matching(pattern: str, on_folder: OnFolder = lambda folder: None) -> list[Remote]:
    """The objects that `s3://bucket/pattern` names, sorted."""
    whole = named(pattern)
    bucket, keys = whole._bucket, whole._key

    def walk(folder: str, parts: list[str]) -> Iterator[str]:
        part, *rest = parts
        if rest and not has_magic(part):
            yield from walk(f"{folder}/{part}".lstrip("/"), rest)
            return
        files, folders = bucket.listing(folder)
        if part == "**":
            yield from walk(folder, rest or ["*"])
            yield from (key for inner in _fitting(folders, "*") for key in walk(inner, parts))
        elif rest:
            yield from (key for inner in _fitting(folders, part) for key in walk(inner, rest))
        else:
            yield from _fitting(files, part)
            for key in _fitting(folders, part):
                on_folder(Remote(f"{bucket.url}/{key}", bucket))

    if whole.exists():  # As on a disk, a name that is there is no pattern, whatever signs it has.
        return [whole]
    if whole.with_name(f"{whole.name}.idx").exists():
        return [whole.with_name(f"{whole.name}.bin")]
    return [Remote(f"{bucket.url}/{key}", bucket) for key in sorted(set(walk("", keys.split("/"))))]


def _fitting(keys: Iterable[str], pattern: str) -> Iterator[str]:
    """The keys whose names fit `pattern`. As in `glob`, a leading dot must be in the pattern."""
    for key in keys:
        name = key.rpartition("/")[2]
        if fnmatchcase(name, pattern) and (pattern.startswith(".") or not name.startswith(".")):
            yield key


class _Reader(io.RawIOBase):
    def __init__(self, remote: Remote) -> None:
        self._remote, self._size, self._at = remote, remote.size(), 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._at = offset + (0, self._at, self._size)[whence]
        return self._at

    def readinto(self, buffer: Any) -> int:
        data = self._remote.read(self._at, min(self._at + len(buffer), self._size), _FIRST_PATIENCE)
        buffer[: len(data)] = data
        self._at += len(data)
        return len(data)


def opened(file: File) -> AbstractContextManager[BinaryIO]:
    """Like `userfiles.opened`, for an object in a bucket too."""
    return io.BufferedReader(_Reader(file)) if isinstance(file, Remote) else userfiles.opened(file)


def exists(file: File) -> bool:
    """For a file whose absence would change a result. A failure to look is raised."""
    return file.exists() if isinstance(file, Remote) else userfiles.mode_of(file) is not None


def length_of(file: File) -> int:
    with userfiles.reading(file):
        return file.size() if isinstance(file, Remote) else file.stat().st_size


def size_of(file: BinaryIO) -> int:
    raw = getattr(file, "raw", None)
    return raw._size if isinstance(raw, _Reader) else userfiles.size_of(file)


Range = tuple[Remote, int, int]


class ReadAhead:
    """Ranges of objects, fetched in the background. What is never read is dropped in time."""

    def __init__(self) -> None:
        self._pool: ThreadPoolExecutor | None = None
        self._ahead: OrderedDict[Range, Future[bytes]] = OrderedDict()
        self._kept: OrderedDict[Range, bytes] = OrderedDict()

    def __reduce__(self) -> tuple[Any, ...]:
        return ReadAhead, ()

    def start(self, wanted: Range) -> None:
        if wanted in self._ahead or wanted in self._kept:
            return
        self._pool = self._pool or ThreadPoolExecutor(REQUESTS)
        self._ahead[wanted] = self._pool.submit(Remote.read, *wanted)
        if len(self._ahead) > _MOST_AHEAD:
            self._ahead.popitem(last=False)[1].cancel()

    def take(self, wanted: Range, afresh: bool = False) -> bytes:
        if afresh or wanted not in self._kept:
            started = self._ahead.pop(wanted, None)
            # A request that failed a step ago may work now.
            if started is None or started.exception() is not None:
                self._kept[wanted] = Remote.read_patiently(*wanted)
            else:
                self._kept[wanted] = started.result()
            if len(self._kept) > _MOST_KEPT:
                self._kept.popitem(last=False)
        return self._kept[wanted]
