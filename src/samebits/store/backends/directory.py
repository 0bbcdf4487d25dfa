"""A store in a directory: local, NFS or Lustre."""

import errno
import fcntl
import math
import mmap
import os
import shutil
import stat
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from fnmatch import fnmatch
from pathlib import Path

from samebits.errors import Refused
from samebits.store.backends.witnesses import FIRST_ENTRY
from samebits.userfiles import sync_folder

MOST_BUFFERS = 1024  # IOV_MAX
MOST_CACHED_BYTES = 1 << 20
_DISPOSABLE = ("cluster/", "traces/")  # Their files are replaced often, and nothing needs them.
MOUNTED = "cluster/mounted"  # the mount point of `checkpoints/` in the last generation
_LONGEST_PATH = 4096
MOST_REMEMBERED = 1000  # of the folders that have been synced, since each step may make one


class Directory:
    """Creates a file by writing a hidden one, syncing it, and giving it its name with `link`.

    `link` fails if the name is taken, on NFS too, where `rename` can only overwrite. Every read
    opens the file anew, because an NFS client checks its cache only then.
    """

    remote = False

    def __init__(self, root: Path, mount: str | None = None, disk: str | None = None) -> None:
        """When the command began, the run was on `disk`, and `checkpoints/` belonged on `mount`."""
        self._root = root
        self._durable: set[Path] = set()
        self._pinned: dict[str, Path] = {}  # where deletions find a folder of the root
        self._mount = mount
        self._disk = disk

    def create(self, name: str, parts: Sequence[memoryview], private: bool) -> bool:
        self._require_mounted(name)
        if fnmatch(name, "log/*/*") and name != FIRST_ENTRY and not self._has_a_log():
            raise OSError("The run's folder was restored, deleted or unmounted")
        path = self._root / name
        with self._hidden(path, 0o600 if private else 0o666) as (hidden, file):
            large = sum(map(len, parts)) > MOST_CACHED_BYTES
            if done := large and _write_direct(file, parts[0]):
                parts = [parts[0][done:], *parts[1:]]
            _transfer(os.pwritev, file, done, parts)
            os.fsync(file)
            if large:
                # The next shard then reuses these pages, which is faster and evicts no data.
                os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
            created = self._link(hidden, path)
        # The loser syncs too: the name may be from its own attempt that failed at this point.
        sync_folder(path.parent)
        self._require_mounted(name)
        return created

    def settle(self, name: str) -> None:
        sync_folder((self._root / name).parent)  # A file's bytes are synced before it has a name.

    def is_settled(self, name: str) -> bool:
        return True

    def age(self, name: str) -> float:
        return math.inf

    def replace(self, name: str, data: bytes) -> None:
        self._require_mounted(name)
        path = self._root / name
        with self._hidden(path, 0o666) as (hidden, file):
            _transfer(os.pwritev, file, 0, [memoryview(data)])
            os.close(os.dup(file))  # Makes NFS send the bytes before the new name can be seen.
            if not name.startswith(_DISPOSABLE):  # A power cut could leave the name with no bytes.
                os.fsync(file)
            os.replace(hidden, path)

    def read(self, name: str, most: int) -> bytes | None:
        with self._opened(name) as file:
            if file is None:
                return None
            with open(file, "rb", closefd=False) as reader:
                return reader.read(min(most, os.fstat(file).st_size))

    def read_into(self, name: str, offset: int, parts: Sequence[memoryview]) -> int:
        with self._opened(name) as file:
            return 0 if file is None else _transfer(os.preadv, file, offset, parts)

    def uncache(self, name: str) -> None:
        """Has the next read come from the disk, since a page of the cache may have changed."""
        with suppress(OSError), self._opened(name) as file:
            if file is not None:
                os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)

    def size(self, name: str) -> int | None:
        with self._opened(name) as file:
            return None if file is None else os.fstat(file).st_size

    def stamp(self, name: str) -> str | None:
        with self._opened(name) as file:
            return None if file is None else str(os.lstat(self._root / name).st_ctime_ns)

    def list(self, folder: str, prefixes: bool) -> list[str]:
        self._require_mounted(folder)
        try:
            return [name for name in os.listdir(self._root / folder) if not name.startswith(".")]
        except (FileNotFoundError, NotADirectoryError):
            self._require_target(folder)
            return []

    def details(self, folder: str) -> dict[str, tuple[int, float]]:
        found = {}
        for name in self.list(folder, False):
            with suppress(FileNotFoundError):
                status = os.stat(f"{self._root}/{folder}/{name}")
                found[name] = (status.st_size, status.st_ctime)
        return found

    def _pinned_path(self, name: str) -> Path:
        top, _, rest = name.partition("/")
        return self._pinned[top] / rest if rest and top in self._pinned else self._root / name

    def delete(self, name: str) -> None:
        top, path = name.partition("/")[0], self._pinned_path(name)
        self._durable.discard(path)
        while os.path.lexists(path):
            with suppress(FileNotFoundError):  # Another writer is deleting it too.
                if path.is_dir() and not path.is_symlink():
                    shutil.rmtree(path)
                else:
                    path.unlink()
                if top in ("checkpoints", "log", "log-incoming"):  # A mark's absence counts too.
                    sync_folder(path.parent)
                return

    @contextmanager
    def pinned(self) -> Iterator["Directory"]:
        """The folders that have these paths now, even if others are put in their place."""
        with ExitStack() as stack:
            pinned = Directory(stack.enter_context(_held_open(self._root)))
            with suppress(FileNotFoundError):
                linked = _held_open(pinned._root / "checkpoints")  # It may lead to another disk.
                pinned._pinned["checkpoints"] = stack.enter_context(linked)
            yield pinned

    def _has_a_log(self) -> bool:
        """A backup's incoming entries begin one, even if the run has lost its first."""
        return any((self._root / folder).is_dir() for folder in ("log", "log-incoming"))

    def _require_target(self, name: str) -> None:
        """Raises OSError if `name` lies on a linked or mounted disk that is away."""
        top = self._root / name.partition("/")[0]
        if top.is_symlink() and not top.exists():
            raise OSError(f"{top} is a link to {os.readlink(top)}, which is not there")
        self._require_mounted(name)

    def _require_mounted(self, name: str) -> None:
        """A disk that is away leaves another folder in its place, which it will hide again."""
        if self._disk and not _is_mounted(self._disk):
            raise OSError(f"{self._disk} was unmounted")
        if self._mount is None or name.partition("/")[0] != "checkpoints":
            return
        folder = self._root / "checkpoints"
        leads_there = Path(os.path.realpath(folder)).is_relative_to(self._mount)
        if leads_there and mount_at(folder) != self._mount:
            note = self._root / MOUNTED
            advice = f". If its disk is lost for good, delete {note} first" if note.exists() else ""
            raise OSError(f"{folder} is gone or was unmounted{advice}")

    def _link(self, hidden: Path, path: Path) -> bool:
        try:
            os.link(hidden, path)
        except FileExistsError:
            # NFS reports this when it resends a request that had worked.
            return hidden.samefile(path)
        except OSError as error:
            if error.errno not in (errno.EPERM, errno.ENOTSUP, errno.ENOSYS):
                raise
            raise Refused(
                f"The file system of {self._root} has no hard links, so it can't create a file "
                "atomically. Use a local disk, NFS, Lustre or an s3:// address."
            ) from None
        return True

    @contextmanager
    def _hidden(self, path: Path, mode: int) -> Iterator[tuple[Path, int]]:
        self._make(path.parent)
        hidden = path.with_name(f".{path.name}.{os.urandom(8).hex()}")
        file = os.open(hidden, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
        try:
            yield hidden, file
        finally:
            os.close(file)
            hidden.unlink(missing_ok=True)

    @contextmanager
    def _opened(self, name: str) -> Iterator[int | None]:
        try:
            file = os.open(self._root / name, os.O_RDONLY | os.O_NONBLOCK)
        except (FileNotFoundError, NotADirectoryError):
            self._require_target(name)
            yield None
            return
        try:
            yield file if stat.S_ISREG(os.fstat(file).st_mode) else None
        finally:
            os.close(file)

    def _make(self, folder: Path) -> None:
        """Makes `folder`, and syncs each directory on the way, even if another writer made it."""
        if len(self._durable) > MOST_REMEMBERED:
            self._durable = self._durable & {self._root}
        inside = self._root in folder.parents
        if folder.is_dir() and (folder in self._durable or not inside):
            self._durable.add(folder)
            return
        if folder == self._root and folder in self._durable:
            # Making it again would put the rest of the run under an empty mount point.
            raise FileNotFoundError(errno.ENOENT, "Its directory has disappeared")
        self._make(folder.parent)
        folder.mkdir(exist_ok=True)
        sync_folder(folder.parent)
        self._durable.add(folder)


@contextmanager
def _held_open(folder: Path) -> Iterator[Path]:
    """A path that leads to this folder wherever it is moved."""
    file = os.open(folder, os.O_PATH)
    try:
        yield Path(f"/proc/self/fd/{file}")
    finally:
        os.close(file)


def mount_at(folder: Path) -> str | None:
    """The mount point at or above where it leads, unless its parent is under that too."""
    with suppress(OSError, ValueError):
        os.stat(f"{folder}/.")  # The dot makes an automounter mount it.
        target, parent = (Path(os.path.realpath(each)) for each in (folder, folder.parent))
        for path in target, *target.parents:
            if not parent.is_relative_to(path) and is_mount_point(str(path)):
                return str(path)
    return None


def disk_of(run: Path) -> str | None:
    """The mount point at or above a run, which may not exist yet. The root can't be unmounted."""
    with suppress(OSError, ValueError):
        target = Path(os.path.realpath(run))
        return next(filter(_is_mounted, map(str, (target, *target.parents[:-1]))), None)
    return None


def _is_mounted(path: str) -> bool:
    return os.path.exists(f"{path}/.") and is_mount_point(path)  # The dot wakes an automounter.


def expected_mount(run: Path) -> str | None:
    """The mount point of a run's `checkpoints/`, or its last one if that folder is empty."""
    folder = run / "checkpoints"
    if mount := mount_at(folder):
        return mount
    with suppress(OSError, ValueError):
        noted = os.fsdecode(Directory(run).read(MOUNTED, _LONGEST_PATH) or b"")
        if noted and noted != disk_of(run) and not os.listdir(folder):
            return noted
    return None


def is_mount_point(path: str) -> bool:
    """`os.path.ismount` misses a bind mount of the same file system."""
    return os.path.ismount(path) or _mount_id(path) != _mount_id(os.path.dirname(path))


def _mount_id(folder: str) -> list[str]:
    with _held_open(Path(folder)) as held, open(f"/proc/self/fdinfo/{held.name}") as lines:
        return [line for line in lines if line.startswith("mnt_id")]


def _write_direct(file: int, data: memoryview) -> int:
    """Writes whole pages past the page cache, which saves a copy. Returns how many bytes."""
    try:
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        return os.pwritev(file, [data[: len(data) - len(data) % mmap.PAGESIZE]], 0)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return 0  # The file system can't, or the memory isn't aligned as it needs.
    finally:
        fcntl.fcntl(file, fcntl.F_SETFL, 0)


def _transfer(
    call: Callable[[int, Sequence[memoryview], int], int],
    file: int,
    offset: int,
    parts: Sequence[memoryview],
) -> int:
    """Repeats `preadv` or `pwritev` until all `parts` are done or the file ends."""
    left = [part for part in parts if part]
    first = total = 0
    while first < len(left):
        done = call(file, left[first : first + MOST_BUFFERS], offset + total)
        if not done:
            break
        total += done
        while first < len(left) and done >= len(left[first]):
            done -= len(left[first])
            first += 1
        if done:
            left[first] = left[first][done:]
    return total
