"""An output on a disk or in a bucket. For a bucket it is made here, and uploaded when complete."""

import os
import secrets
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, BinaryIO, Protocol

from samebits import userfiles
from samebits.data import bucket
from samebits.data.bucket import File, Remote
from samebits.errors import Refused, SamebitsError
from samebits.system import local_disk


class Output(Protocol):
    """As `userfiles.Output`. Its files are in the same kind of place as its main one."""

    def open(self, path: Any) -> BinaryIO: ...

    def remove(self, path: Any) -> None: ...

    def remove_all(self, list_earlier: Callable[[], list[Any]]) -> None: ...


class _Uploads:
    def __init__(self, stack: ExitStack, overwrite: bool) -> None:
        self._stack, self._overwrite = stack, overwrite
        self._folder = Path(stack.enter_context(local_disk.temporary_folder()))
        self._files: dict[Remote, BinaryIO] = {}
        self._outdated: list[Remote] = []
        self._list_earlier: Callable[[], list[Remote]] = list

    def open(self, path: Remote) -> BinaryIO:
        _require_no_folder(path)
        staged = self._folder / f"{len(self._files)}.{path.name}"
        self._files[path] = self._stack.enter_context(staged.open("wb", buffering=1 << 20))
        return self._files[path]

    def remove(self, path: Remote) -> None:
        self._outdated.append(path)

    def remove_all(self, list_earlier: Callable[[], list[Remote]]) -> None:
        self._list_earlier = list_earlier

    def commit(self, main: Remote) -> None:
        """A bucket can't swap files. The main one goes first and comes last, so none is mixed."""
        for file in self._files.values():
            file.flush()
        names = dict.fromkeys([main, *self._files, *self._outdated, *self._list_earlier()])
        earlier = [path for path in names if path.afresh().exists()]
        if earlier and not self._overwrite:
            raise userfiles.written_meanwhile(earlier[0])
        for path in earlier:
            if path not in self._files or (path == main and len(names) > 1):
                path.unlink()
        for path in sorted(self._files, key=lambda x: (x == main, self._files[x].tell())):
            path.upload(Path(self._files[path].name))

    def require_writable(self, main: Remote) -> None:
        """Before the work, which may take hours."""
        (empty := self._folder / "probe").touch()
        probe = main.with_name(f".{main.name}.{secrets.randbits(40)}.partial")
        probe.upload(empty, is_first=True)
        with suppress(SamebitsError):  # A new output needs no right to delete.
            probe.unlink(is_first=True)


def destination(path: str | os.PathLike[str]) -> File:
    """Where to write an output that is one file, or has one main file."""
    file = bucket.file_at(path)
    if os.fspath(path).endswith("/"):
        raise Refused(f"{path} is the name of a folder. Name a file, as in {file / 'NAME'}.")
    if isinstance(file, Remote):
        _require_no_folder(file)
    return file


def _require_no_folder(path: Remote) -> None:
    """A bucket would take the file, and MinIO would then stop listing what is in the folder."""
    if path.is_root or path.afresh().is_dir():
        raise Refused(f"{path} is a folder. Name a file to write, as in {path / 'NAME'}.")


@contextmanager
def whole_output(main: File, overwrite: bool = True) -> Iterator[Output]:
    """As `userfiles.whole_output`. A failure in mid-upload leaves the output without `main`."""
    if isinstance(main, Path):
        with userfiles.whole_output(main, overwrite) as output:
            yield output
        return
    _require_no_folder(main)
    try:
        with ExitStack() as stack:
            uploads = _Uploads(stack, overwrite)
            uploads.require_writable(main)
            yield uploads
            uploads.commit(main)
    except OSError as error:
        raise Refused(
            f"Can't make {main} on this disk, before its upload: {error.strerror or error}. "
            "Set TMPDIR to a folder with room for it."
        ) from None
