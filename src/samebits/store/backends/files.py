"""The store as the rest of samebits sees it: files by name, with retries, on any backend."""

import copy
import errno
import math
import os
import random
import re
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from functools import cached_property, wraps
from pathlib import Path
from typing import Any, Literal, NamedTuple, ParamSpec, TypeAlias, TypeVar

from blake3 import blake3
from numpy.typing import NDArray

from samebits.errors import Damaged, Full, NoBucket, Refused, Rejected, Unavailable
from samebits.store.backends.backend import Backend, TooLarge
from samebits.store.backends.directory import Directory, disk_of, expected_mount
from samebits.store.backends.witnesses import BAD_MEDIUM, DENIED, DESCRIPTION, LASTING, fails_alone
from samebits.store.hashed import bears_its_hash
from samebits.system.signals import interruptible

Buffer: TypeAlias = bytes | bytearray | memoryview | NDArray[Any]
Kind = Literal["read", "write", "list", "delete"]  # of request
Item = TypeVar("Item")
Result = TypeVar("Result")
Arguments = ParamSpec("Arguments")

PATIENCE = 30.0
TIMEOUT = 60.0  # for a command. A job's hosts use `cluster.timeout`.
_FIRST_PATIENCE = 3.0  # with a rejection, until the store has accepted a request of that kind
MAX_DOCUMENT_BYTES = 64 << 20
_LARGEST_PAGE = 64 << 10  # Readers of larger files check them, and read them again themselves.
THREADS = 8
MOST_AHEAD = 96  # requests under way. More would only queue for the interpreter's lock.
_WRONG_PATH = (errno.ENAMETOOLONG, errno.ELOOP)
_NO_SPACE = (errno.ENOSPC, errno.EDQUOT)
_BUCKETS = ("s3://", "az://")


class Details(NamedTuple):
    """A file in a listing. `changed_at` is by a clock that no copying can set."""

    size: int
    changed_at: float


class _Unreadable(Damaged):
    """A file that has failed for as long as there was patience."""


def read_twice(read: Callable[Arguments, Result]) -> Callable[Arguments, Result]:
    """For a reader that checks its bytes: they are damaged only if they are wrong again."""

    @wraps(read)
    def twice(*arguments: Arguments.args, **options: Arguments.kwargs) -> Result:
        try:
            return read(*arguments, **options)
        except _Unreadable:
            raise
        except Damaged:
            return read(*arguments, **options)

    return twice


class Store:
    """Where a run lives. Calls block, are safe across threads, and retry for `patience` seconds.

    A bucket may be silent for `timeout` seconds. Set that before the first call.

    No one answer makes a run's file missing or damaged. It must be given again, just after other
    files have shown that the store is there. So must a small file that bears no hash of its own.
    """

    timeout = TIMEOUT
    outages: Callable[[], int] = int  # While this count grows, patience begins anew.
    read_slots: AbstractContextManager[object] = nullcontext()  # Each `read_into` takes one.
    _checkpoints_mount: str | None = None
    _disk: str | None = None

    def __init__(self, url: str, patience: float = PATIENCE, backend: Backend | None = None):
        self.url = url
        self.patience = patience
        # The kinds of request that have worked, and "run" once a run's files have been seen.
        self._accepted: set[Kind | Literal["run"]] = set()
        if backend is not None:
            self.backend = backend
        elif not url.startswith(_BUCKETS):  # A copy may open its backend while a disk is away.
            self._checkpoints_mount = expected_mount(Path(url))
            self._disk = disk_of(Path(url))

    def __getstate__(self) -> dict[str, Any]:
        """A copy opens a backend of its own."""
        return {name: value for name, value in vars(self).items() if name != "backend"}

    def known_to_work(self, patience: float) -> "Store":
        """This store for a process that starts after its host has used it. Rejections may pass."""
        store = copy.copy(self)
        store.patience, store._accepted = patience, {"read", "write", "list", "run"}
        return store

    def with_patience(self, patience: float) -> "Store":
        """This store, with its backend and all that is known of it."""
        store = Store(self.url, patience, self.backend)
        store.timeout, store._accepted = self.timeout, self._accepted
        return store

    @contextmanager
    def pinned(self) -> Iterator["Store"]:
        """This store, for deletions that must not follow its path into a restored folder."""
        store, backend = self.with_patience(self.patience), self.backend
        with ExitStack() as stack:
            if isinstance(backend, Directory):
                store.backend = self.retry(
                    "list", "checkpoints", lambda: stack.enter_context(backend.pinned())
                )
            yield store

    @cached_property
    def backend(self) -> Backend:
        """Opened at first use, so that a process can hold a store and still fork."""
        if not self.url.startswith(_BUCKETS):
            return Directory(Path(self.url), self._checkpoints_mount, self._disk)
        try:
            from samebits.store.backends.bucket import Bucket
        except ModuleNotFoundError:
            raise Refused(f"{self.url} needs an extra: pip install 'samebits[s3]'.") from None
        return Bucket(self.url, self.timeout)

    def create(self, name: str, parts: Sequence[Buffer], private: bool = False) -> bool:
        """Makes the file, whole and durable, unless it exists. Returns whether it made it.

        After a lost reply the file that exists is the caller's own, so on False read it.
        Only its owner can read a `private` file in a directory.
        """
        views = [as_bytes(part) for part in parts]
        return self.retry("write", name, lambda: self.backend.create(name, views, private))

    def claim(self, name: str, data: bytes, successor: str | None = None) -> bytes:
        """Creates the file unless it exists, and returns what it holds, `data` or another's.

        It, and every file created before it, will then outlast a loss of power. `successor` is as
        in `settled`.
        """

        def attempt() -> bytes:
            is_new = self.backend.create(name, [memoryview(data)], False)
            # NFS remembers missing names, and a server that has restarted may have forgotten it.
            if (found := self._settled(name, None if is_new else successor)) is None:
                raise OSError("It is said to exist, but can't be read")
            if found != data and self.backend.read(name, MAX_DOCUMENT_BYTES) != found:
                raise OSError("Two reads of it gave different bytes")
            return found

        return self.retry("write", name, attempt)

    def ensure(self, name: str, data: bytes) -> None:
        """`claim` for a file that is named by its hash, so that any other bytes are damage."""
        if self.claim(name, data) != data:
            self.delete(name)
            if self.claim(name, data) != data:
                raise Damaged(f"{self.path(name)} doesn't hold what was just written to it.")

    def settled(self, name: str, successor: str | None = None) -> bytes | None:
        """Like `read`, but what it returns will outlast a loss of power, whoever wrote it.

        `successor` is a file that is made only once this one is durable. If a bucket has it,
        nothing is written, since settling an old log entry would overwrite a newer one's mark.
        """
        return self.retry("write", name, lambda: self._settled(name, successor))

    def replace(self, name: str, data: bytes) -> None:
        """Overwrites the file atomically. A loss of power may undo that, until it is `settled`."""
        self.retry("write", name, lambda: self.backend.replace(name, data))

    def touch(self) -> str:
        """Writes a file that means nothing, and returns its name."""
        name = f"cluster/touched-{os.urandom(1)[0] % 16}"  # Some allow a name one write a second.
        self.replace(name, b"")
        return name

    def read(self, name: str, limit: int = MAX_DOCUMENT_BYTES) -> bytes | None:
        """The whole file, or None if there is none."""
        data = self._look("read", name, lambda: self._confirmed(name, limit + 1), None)
        if data is not None and len(data) > limit:
            raise Damaged(f"{self.path(name)} is over its limit of {limit:,} bytes.")
        return data

    def holds(self, name: str, data: bytes) -> bool:
        """Whether the file has just these bytes. One on a bad sector doesn't."""
        with suppress(Damaged):
            return self.read(name, len(data)) == data
        return False

    def appeared(self, name: str) -> bytes | None:
        """`read` of a file that is likely not to exist yet, so that one miss is believed."""
        return self.retry("read", name, lambda: self._confirmed(name))

    def read_into(self, name: str, offset: int, parts: Sequence[Buffer]) -> int:
        """Fills `parts` in order from `offset`, until the file ends. Returns the bytes read."""
        views = [as_bytes(part) for part in parts]
        with self.read_slots:
            return self._look("read", name, lambda: self.backend.read_into(name, offset, views), 0)

    def size(self, name: str) -> int | None:
        return self._look("read", name, lambda: self.backend.size(name), None)

    def delete(self, name: str) -> None:
        """Removes a file, or a folder and all in it, if it exists."""
        self.retry("delete", name, lambda: self.backend.delete(name))

    def files(self, folder: str) -> list[str]:
        """Like `list`, for a folder that should hold only files.

        MinIO lists what is left of an interrupted PUT as a folder with the file's name.
        """
        with suppress(_Unreadable):  # A checkpoint whose folder is damaged has lost its files.
            return sorted(self._look("list", folder, lambda: self.backend.list(folder, False), []))
        return []

    def details(self, folder: str) -> dict[str, Details]:
        """`files`, with the size of each and the time of its last change."""
        with suppress(_Unreadable):
            found = self._look("list", folder, lambda: self.backend.details(folder), {})
            return {name: Details(*each) for name, each in found.items()}
        return {}

    def list(self, folder: str) -> list[str]:
        """The names of the files and folders directly in `folder`, sorted."""
        return sorted(self._look("list", folder, lambda: self.backend.list(folder, True), []))

    def each(self, call: Callable[[Item], Result], items: Sequence[Item]) -> Sequence[Result]:
        """`call`, which makes small requests, on each item: several at a time in a bucket."""
        return in_threads(call, items) if self.backend.remote else [call(item) for item in items]

    def ahead(self, call: Callable[[Item], Result], items: Iterable[Item]) -> Iterator[Result]:
        """`each` for a reader that may stop early. The more it takes, the more are under way."""
        if not self.backend.remote:
            yield from map(call, items)
            return
        pending: deque[Future[Result]] = deque()
        window = 1
        with ThreadPoolExecutor(MOST_AHEAD) as pool:
            for item in items:
                pending.append(pool.submit(call, item))
                if len(pending) == window:
                    yield pending.popleft().result()
                    window = min(window + 4, MOST_AHEAD)
            while pending:
                yield pending.popleft().result()

    def stamp(self) -> float:
        """The time for a log entry. A simulated store has its own, so that a seed gives one log."""
        return round(time.time(), 3)

    def new_writer(self) -> str:
        """A name that no other writer of the log has."""
        return os.urandom(8).hex()

    def path(self, name: str) -> str:
        """How a message shows the file."""
        return f"{self.url}/{name}"

    def retry(self, kind: Kind, name: str, attempt: Callable[[], Result]) -> Result:
        """`attempt`, until it works. A rejection is final only if none of its kind ever worked.

        Patience counts from the first failure, since a slow upload can take longer to fail.
        A second silence ends it, if the two have taken as long.
        """
        began, pause, silences = math.inf, 0.01, 0
        outages = self.outages()
        while True:
            asked = time.monotonic()
            try:
                result = interruptible(attempt) if self.url.startswith(_BUCKETS) else attempt()
            except OSError as error:
                now = time.monotonic()  # once, or a stall could decide which error this ends with
                if outages != (outages := self.outages()):
                    began, silences, asked = math.inf, 0, now
                began = min(began, now)
                deadline = began + self.patience
                if error.errno == errno.EUCLEAN:  # The file system has found damage, which lasts.
                    deadline = min(deadline, began + _FIRST_PATIENCE)
                problem = f"Can't {kind} {name} in the store {self.url}: {error.strerror or error}."
                first_deadline = min(deadline, began + _FIRST_PATIENCE)
                if error.errno in _WRONG_PATH or (
                    self._never_worked(kind, error) and now >= first_deadline
                ):
                    advice = " It must be a directory that you can use." if error.errno else ""
                    raise Refused(problem + advice) from None
                if isinstance(error, TimeoutError):  # An upload's comes after two time-outs.
                    silences += max(1, int((now - asked) / self.timeout))
                last_try = deadline - self.timeout if silences > 1 else deadline
                if now >= last_try:
                    raise self._verdict(kind, name, attempt, error, problem) from None
            else:
                self._accepted.add(kind)
                return result
            # Ranks that failed together must not come back together. Forks share `random`'s state.
            jittered = pause * random.SystemRandom().uniform(0.5, 1.5)
            time.sleep(min(jittered, max(deadline - time.monotonic(), 0)))
            pause = min(2 * pause, 2.0)

    def _never_worked(self, kind: Kind, error: OSError) -> bool:
        if isinstance(error, NoBucket):
            return not self._accepted
        denied = isinstance(error, Rejected) or error.errno in DENIED
        return isinstance(error, TooLarge) or (denied and kind not in self._accepted)

    def _verdict(
        self, kind: Kind, name: str, attempt: Callable[[], object], error: OSError, problem: str
    ) -> Exception:
        """What a failure is that has outlasted all patience: the file's own, or the store's."""
        may_be_lost = kind == "read" or (kind == "list" and self._is_a_checkpoints_folder(name))
        if may_be_lost and error.errno in BAD_MEDIUM and self._fails_alone(name, attempt):
            return _Unreadable(f"{problem} Other files can be read, so this one is damaged.")
        if kind == "read" and error.errno in DENIED and self._fails_alone(name, attempt):
            return Refused(f"{problem} Other files can be read, so check its owner and mode.")
        return (Full if error.errno in _NO_SPACE else Unavailable)(
            f"{problem} Gave up after {self.patience:g} s. Nothing saved is lost: "
            "once the store works and has space, run the same command again."
        )

    def _is_a_checkpoints_folder(self, name: str) -> bool:
        return name.startswith("checkpoints/step-") and not self.backend.remote

    def _fails_alone(self, name: str, attempt: Callable[[], object]) -> bool:
        # A host gives up sooner and asks again, and must not end its job for a passing fault.
        with suppress(OSError):
            return fails_alone(self.backend, name, attempt, hasty=self.patience < PATIENCE)
        return False

    def _look(self, kind: Kind, name: str, ask: Callable[[], Result], nothing: object) -> Result:
        """`retry`. An empty mount point, or a server without its drive, finds `nothing` too."""
        top = name.partition("/")[0]

        def attempt() -> Result:
            if (found := ask()) != nothing:
                if top in DESCRIPTION and kind == "read":
                    self._accepted.add("run")
                return found
            if top not in LASTING:
                return found
            if "run" not in self._accepted:
                return ask() if kind == "read" else found
            if not any(self.backend.list(folder, True) for folder in DESCRIPTION):
                raise OSError("The run's folder was restored, deleted or unmounted, and is empty")
            return ask()

        return self.retry(kind, name, attempt)

    def _settled(self, name: str, successor: str | None) -> bytes | None:
        try:
            if not (successor and self.backend.remote and self.backend.size(successor)):
                self.backend.settle(name)
        except FileNotFoundError:
            return None
        data = self._confirmed(name)
        return self._confirmed(name) if data is None else data

    def _confirmed(self, name: str, most: int = MAX_DOCUMENT_BYTES) -> bytes | None:
        """Reads a file, and again if it may be a gateway's page. A third read breaks a tie."""
        data = self.backend.read(name, most)
        if data is None or len(data) > _LARGEST_PAGE or name.partition("/")[0] not in LASTING:
            return data
        is_named_by_hash = Path(name).stem == blake3(data).hexdigest()
        if is_named_by_hash or bears_its_hash(data) or self.backend.read(name, most) == data:
            return data
        return self.backend.read(name, most)


def open_store(url: str | os.PathLike[str], patience: float = PATIENCE) -> Store:
    """The store at a directory's path, or at an `s3://` or `az://` address. This does no I/O."""
    text = os.fspath(url)
    if re.search(r"[\ud800-\udfff]", os.path.abspath(text)):
        raise Refused(f"The path of the store {text!r} is not UTF-8. Rename it.")
    if re.match(r"(s3|az)://[^/]", text):
        return Store(text.rstrip("/"), patience)
    if re.match(r"gc?s:/", text):
        raise Refused(
            f"Google Cloud Storage ({text}) is not supported as a store. Use a directory that "
            "every host mounts, or a server that honours S3's If-None-Match, such as MinIO."
        )
    # pathlib turns "s3://a" into "s3:/a", which must not become a local directory.
    if not text or re.match(r"[A-Za-z][\w+.-]*://|(s3|az):/", text):
        raise Refused(
            f"A store is a directory or s3://bucket/prefix or az://container/prefix, not {text!r}."
        )
    return Store(os.path.abspath(os.path.expanduser(text)), patience)


def probe(store: Store) -> None:
    """Refuses a store on which two writers can both create the same file."""
    name = f"probes/{os.urandom(8).hex()}"
    *racers, late = (bytes([writer]) for writer in range(5))
    seen = {*in_threads(lambda data: store.claim(name, data), racers), store.claim(name, late)}
    store.delete(name)
    has_pools = getattr(store.backend, "has_several_pools", None)
    if has_pools and store.retry("write", name, lambda: has_pools(name)):
        raise Refused(
            f"The store {store.url} can let two writers each create the same file, as a MinIO "
            "with several pools does, so it can't keep one history. Use a MinIO with one pool. "
            "samebits backup copies a run to another store."
        )
    if len(seen) > 1:
        raise Refused(
            f"The store {store.url} let {len(seen)} writers create the same file, so it can't keep "
            "one history. Use a local disk, NFS, Lustre, or S3 that honours If-None-Match."
        )


def in_threads(
    call: Callable[[Item], Result], items: Sequence[Item], threads: int = THREADS
) -> list[Result]:
    """`call` on each item, several at a time. No call is still running when this ends."""
    if len(items) < 2:
        return [call(item) for item in items]
    with ThreadPoolExecutor(min(threads, len(items))) as pool:
        return list(pool.map(call, items))


def as_bytes(buffer: Buffer) -> memoryview:
    """A flat view of a C-contiguous buffer."""
    view = memoryview(buffer)  # type: ignore[arg-type]
    return view.cast("B") if view.nbytes else memoryview(bytearray())
