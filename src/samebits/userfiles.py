"""Files that a user names. A failure names the file, and output appears whole or not at all."""

import errno
import fcntl
import os
import re
import secrets
import signal
import stat
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from samebits.errors import Denied, Refused, Unavailable
from samebits.swaps import Swap

_ABSENT = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP)
# What a network file system or a strained machine gives, and may not give the next time.
_NO_SYNC = (errno.EINVAL, errno.ENOTSUP, errno.EACCES)  # Not every folder can be synced or read.
_PASSING = frozenset(
    {errno.ESTALE, errno.EIO, errno.ETIMEDOUT, errno.ENOTCONN, errno.ECONNRESET}
    | {errno.ECONNABORTED, errno.EHOSTDOWN, errno.EHOSTUNREACH, errno.ENETDOWN, errno.ENETUNREACH}
    | {errno.EAGAIN, errno.ENOMEM, errno.ENFILE}
)


def expanded(path: str | os.PathLike[str]) -> Path:
    """`path` with `~` replaced. Unlike `Path.expanduser`, it leaves an unknown `~name` alone."""
    return Path(os.path.expanduser(path))


def disk_path(path: str | os.PathLike[str]) -> Path:
    """A file that can't be in a bucket."""
    if url := address(path):
        raise Refused(f"Can't use {url} here. Name a path on a disk.")
    return expanded(path)


def address(path: str | os.PathLike[str]) -> str | None:
    """The address that `path` is, if any. pathlib may have made "s3:/a" of "s3://a"."""
    found = re.match(r"([A-Za-z][\w+.-]+):/+(.*)", os.fspath(path), re.DOTALL)
    return found and f"{found[1]}://{found[2]}"


@contextmanager
def reading(path: object) -> Iterator[None]:
    """Makes a failure to reach `path` a refusal, unless it is one that may pass."""
    try:
        yield
    except OSError as error:
        kind: type[Exception] = Denied if isinstance(error, PermissionError) else Refused
        if error.errno in _PASSING:
            kind = Unavailable
        raise kind(f"Can't read {path}: {error.strerror or error}.") from None


@contextmanager
def opened(path: Path) -> Iterator[BinaryIO]:
    with reading(path), path.open("rb") as file:
        yield file


def mode_of(path: Path, follow: bool = True) -> int | None:
    """None only if there is no such file. From Python 3.14 on, pathlib says so after any error."""
    with reading(path):
        try:
            return path.stat(follow_symlinks=follow).st_mode
        except OSError as error:
            if error.errno not in _ABSENT:
                raise
    return None


def outage(error: BaseException) -> Unavailable | None:
    """For an error that nothing caught, as even asking whether a file exists can fail."""
    if isinstance(error, OSError) and error.filename is not None and error.errno in _PASSING:
        return Unavailable(f"Can't use {error.filename}: {error.strerror}.")
    return None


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


class Output:
    """The files of one output, below one folder. None gets its name until all are on the disk."""

    def __init__(self, stack: ExitStack, overwrite: bool) -> None:
        self._stack = stack
        self._overwrite = overwrite
        self._id = secrets.randbits(40)  # Two containers may have the same process id.
        self._files: dict[Path, BinaryIO] = {}
        self._folders: set[Path] = set()  # those that get a new name
        self._outdated: list[Path] = []
        self._list_earlier: Callable[[], list[Path]] = list

    def open(self, path: Path) -> BinaryIO:
        _require_plain(path)
        for folder in path.parents:
            self._folders.add(folder)
            if folder.exists():
                break
        path.parent.mkdir(parents=True, exist_ok=True)
        _remove_abandoned(path)
        partial = self._hidden(path, "partial")
        self._stack.callback(_discard, partial)
        file = self._stack.enter_context(partial.open("wb", buffering=1 << 20))
        with suppress(OSError):  # Some file systems have no locks.
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        self._files[path] = file
        return file

    def remove(self, path: Path) -> None:
        """Names a file of the earlier output, which goes when the new files come."""
        self._outdated.append(path)

    def remove_all(self, list_earlier: Callable[[], list[Path]]) -> None:
        """For an output of several files. It lists in its turn, as another writer may be first."""
        self._list_earlier = list_earlier

    def commit(self, main: Path, name: str) -> None:
        for file in self._files.values():
            file.flush()
            os.fsync(file.fileno())
        others = [path for path in dict.fromkeys([*self._files, *self._outdated]) if path != main]
        swap = Swap(main.parent, name, _sync_if_possible)
        if self._overwrite and not others and not swap.is_unsettled():
            self._hidden(main, "partial").replace(main)
            self._sync_folders()
            return
        with _turn_in(main.parent), _stops_deferred():
            swap.tidy_up()
            others += [path for path in self._list_earlier() if path not in (main, *others)]
            others = list(dict.fromkeys(others))
            earlier = [path for path in (main, *others) if path.is_symlink() or path.is_file()]
            if earlier and not self._overwrite:
                raise written_meanwhile(earlier[0])
            new = {path: self._hidden(path, "partial") for path in self._files}
            if earlier and swap.stage(earlier, new):
                swap.commit()
            else:
                self._move_one_by_one(main, others, earlier)

    def _move_one_by_one(self, main: Path, others: list[Path], earlier: list[Path]) -> None:
        """For a new output, or a file system without links.

        Old and new files are never side by side, and the main one is there only with all of its
        own. So not even a kill between two renames leaves what a reader would take for whole.
        """
        moves = [(path, self._hidden(path, "old")) for path in earlier]
        moves += [(self._hidden(path, "partial"), path) for path in others if path in self._files]
        moves.append((self._hidden(main, "partial"), main))
        move = Path.replace if self._overwrite else _move_to_a_free_name
        with ExitStack() as undo:
            for source, target in moves:
                move(source, target)
                undo.callback(target.replace, source)
            self._sync_folders()
            undo.pop_all()
        for path in earlier:
            _discard(self._hidden(path, "old"))

    def _sync_folders(self) -> None:
        """Makes the new names outlast a power cut."""
        for folder in sorted(self._folders):
            _sync_if_possible(folder)

    def _hidden(self, path: Path, suffix: str) -> Path:
        return path.with_name(f".{path.name}.{self._id}.{suffix}")


def sync_folder(folder: Path) -> None:
    file = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(file)
    finally:
        os.close(file)


def _sync_if_possible(folder: Path) -> None:
    try:
        sync_folder(folder)
    except OSError as error:
        if error.errno not in _NO_SYNC:
            raise


def _move_to_a_free_name(source: Path, target: Path) -> None:
    """A link fails if the name is taken, even by a host that doesn't see this one's locks."""
    try:
        os.link(source, target)
    except OSError:  # Some file systems have no links.
        if not os.path.lexists(target):
            source.replace(target)
        elif not target.samefile(source):  # NFS may send a request again that has succeeded.
            raise written_meanwhile(target) from None
    _discard(source)


def written_meanwhile(path: object) -> Refused:
    return Refused(
        f"{path} exists: another command wrote it while this one ran, and it stays as it is. "
        "Choose another name, or pass --overwrite."
    )


@contextmanager
def whole_output(main: Path, overwrite: bool = True, name: str | None = None) -> Iterator[Output]:
    """An output that replaces the earlier one at the block's end, or on any failure leaves it.

    `main` is the file without which no reader takes the others. Without `overwrite`, the output is
    refused if any of its names is taken by then. It needs a `name` if its main file may vary.
    """
    try:
        with ExitStack() as stack:
            output = Output(stack, overwrite)
            yield output
            output.commit(main, name or main.name)
    except OSError as error:
        kind = Unavailable if error.errno in _PASSING else Refused
        raise kind(f"Can't write {main}: {error.strerror or error}.") from None


@contextmanager
def written(path: Path) -> Iterator[BinaryIO]:
    """A file to write, which takes the name `path` once it is complete and on the disk."""
    with whole_output(path) as output:
        yield output.open(path)


@contextmanager
def _turn_in(folder: Path) -> Iterator[None]:
    """Makes other writers wait, where there are locks. NFS locks only files, not folders."""
    path = folder / ".samebits.lock"
    with ExitStack() as stack:
        with suppress(OSError):
            while not _locks(stack.enter_context(path.open("ab")), path):
                pass
        stack.callback(_discard, path)
        yield


def _locks(file: BinaryIO, path: Path) -> bool:
    """Waits for the lock. False means that its last holder has removed the file."""
    try:
        fcntl.flock(file, fcntl.LOCK_EX)
        if os.path.samestat(os.fstat(file.fileno()), path.stat()):
            return True
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ESTALE):
            raise
    file.close()
    return False


@contextmanager
def _stops_deferred() -> Iterator[None]:
    """Holds back stop signals until the block ends.

    A signal mask won't do, since any other thread would take the signal.
    """
    came: list[int] = []
    try:
        with ExitStack() as stack:
            for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
                with suppress(ValueError):  # Only the main thread has handlers.
                    if (usual := signal.getsignal(number)) not in (None, signal.SIG_IGN):
                        signal.signal(number, lambda number, _: came.append(number))
                        stack.callback(signal.signal, number, usual)
            yield
    finally:
        for each in came:
            signal.raise_signal(each)


def _discard(path: Path) -> None:
    with suppress(OSError):
        path.unlink()


def _remove_abandoned(path: Path) -> None:
    """Removes what killed commands had written of `path`. A live one holds a lock on its file."""
    name = re.compile(rf"\.{re.escape(path.name)}\.\d+\.partial")
    for partial in path.parent.glob(".*.partial"):
        if name.fullmatch(partial.name):
            with suppress(OSError), partial.open("r+b") as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                partial.unlink()


def _require_plain(path: Path) -> None:
    """Refuses to write to a device or a pipe, which the rename would replace with a file."""
    stream = path.is_symlink() and os.readlink(path).startswith("/proc/")  # as /dev/stdout is
    is_regular = True
    with suppress(OSError):
        is_regular = stat.S_ISREG(path.stat().st_mode)
    if stream or not is_regular:
        raise Refused(f"Can't write {path}: it is not a regular file. Name a file on a disk.")
