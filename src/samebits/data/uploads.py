"""An output in a bucket, which can't swap files. It is made on this disk, and then uploaded.

All bytes are sent first, as parts that no reader sees. Then the writer takes its turn by creating a
marker, and gives the files their names by a few small requests. A writer that finds a marker waits,
and then aborts the uploads that it lists, so that a paused command can't add its files later.
"""

import io
import secrets
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from time import monotonic, sleep
from typing import BinaryIO

import msgspec
from blake3 import blake3

from samebits import userfiles
from samebits.data import bucket
from samebits.data.bucket import Remote
from samebits.data.staged_file import StagedFile
from samebits.errors import Refused, SamebitsError, Unavailable
from samebits.system import local_disk

_LEAST_PART, _MOST_PARTS = 16 << 20, 10_000  # S3 allows no more parts.
_SMALL = 1 << 20  # bytes of an output of one file, which then takes one request
_THREADS = 8
_TRIES = 3
_TURN = 5  # seconds that another writer's marker is waited for


class _Marker(msgspec.Struct, frozen=True):
    """`names` are the files that its writer may leave, and `uploads` their ids by name.

    They are whole once all of `last` are there. The first of those is the main file.
    """

    writer: int
    last: list[str]
    names: list[str]
    uploads: dict[str, str]


class _Staged:
    """A complete file on this disk, and its upload."""

    def __init__(self, path: Remote, copy: StagedFile) -> None:
        self.path, self._copy, self.size = path, copy, copy.size
        hasher = blake3()
        for start in range(0, self.size, _LEAST_PART):
            hasher.update(copy.stretch(start, start + _LEAST_PART))
        self._digest = hasher.hexdigest()
        self.id: str | None = None
        self._etags: list[str] = []

    def send(self) -> None:
        id = self.id = self.path.write(lambda x, key: x.begin(key, self._digest))
        if id is None:  # It must then go up in its turn, in one request.
            if self.size > _LEAST_PART:
                raise Refused(f"Can't write {self.path}: its server takes no upload in parts.")
            return
        length = max(_LEAST_PART, -(-self.size // _MOST_PARTS))

        def send_part(start: int) -> str:
            data = self._copy.stretch(start, start + length)
            return self.path.write(lambda x, key: x.send_part(key, id, start // length + 1, data))

        pool = ThreadPoolExecutor(_THREADS)
        try:
            self._etags = list(pool.map(send_part, range(0, max(self.size, 1), length)))
        finally:
            pool.shutdown(wait=False, cancel_futures=True)

    def is_there(self) -> bool:
        return self.path.write(lambda x, key: x.holds(key, self._digest))

    def show(self, over: str | None) -> bool:
        """Gives it its name, unless another writer was first."""
        if (id := self.id) is None:
            data = self._copy.stretch(0, self.size)
            return self.path.write(lambda x, key: x.put(key, data, over))
        if not self.path.write(lambda x, key: x.complete(key, self._digest, id, self._etags, over)):
            return False
        self.id = None
        return True

    def discard(self) -> None:
        if id := self.id:
            with suppress(SamebitsError):  # The bucket's own rule must then free the parts.
                self.path.write(lambda x, key: x.abort(key, id), patience=0)


class Uploads:
    """As `userfiles.Output`. The arguments are those of `outputs.whole_output`."""

    def __init__(
        self, stack: ExitStack, main: Remote, overwrite: bool, name: str, label: str | None
    ) -> None:
        self._stack, self._main, self._overwrite = stack, main, overwrite
        self._marker = _marker_of(main.with_name(name))
        self._label = main.with_name(label) if label else None
        self._folder = Path(stack.enter_context(local_disk.temporary_folder()))
        self._files: dict[Remote, tuple[BinaryIO, StagedFile]] = {}
        self._outdated: list[Remote] = []
        self._list_earlier: Callable[[], list[Remote]] = list
        self._writer = secrets.randbits(60)

    def open(self, path: Remote) -> BinaryIO:
        require_no_folder(path)
        copy = StagedFile(self._folder / f"{len(self._files)}.{path.name}")
        file = self._stack.enter_context(io.BufferedWriter(copy, 1 << 20))
        self._files[path] = file, copy
        return file

    def remove(self, path: Remote) -> None:
        self._outdated.append(path)

    def remove_all(self, list_earlier: Callable[[], list[Remote]]) -> None:
        self._list_earlier = list_earlier

    def require_writable(self) -> None:
        """Before the work, which may take hours."""
        probe = self._main.with_name(f".{self._main.name}.{self._writer}.partial")
        probe.write(lambda x, key: x.put(key, b"", None), is_first=True)
        with suppress(SamebitsError):  # A new output needs no right to delete.
            probe.unlink(is_first=True)

    def commit(self) -> None:
        for file, _ in self._files.values():
            file.flush()
        staged = [_Staged(path, copy) for path, (_, copy) in self._files.items()]
        for _ in range(_TRIES):
            with ExitStack() as stack:
                if len(staged) > 1 or staged[0].size > _SMALL:
                    for each in staged:
                        stack.callback(each.discard)
                        each.send()
                if self._swap(staged):
                    return
            if not self._overwrite:
                raise userfiles.written_meanwhile(self._main)
        raise Unavailable(f"Other commands keep writing {self._main}. Try again.")

    def _swap(self, staged: list[_Staged]) -> bool:
        """False if another writer took the turn, and may since have lost a file to this one."""
        left = self._take_turn(staged)
        earlier = self._earlier()
        if not self._overwrite and (taken := [path for path in earlier if path not in left]):
            if not left:
                self._end_turn()
            raise userfiles.written_meanwhile(taken[0])
        etags = {path: path.etag() for path in earlier}
        for path in self._in_the_way(earlier, staged):
            if not self._has_turn():
                return False
            path.unlink()
            del etags[path]
        # If the main file stays, its label must not come before the file that it tells of.
        last = self._label if self._label and self._main in etags else self._main
        for each in sorted(staged, key=lambda x: (x.path == last, x.size)):
            if not (self._has_turn() and each.show(etags.get(each.path))):
                return False
        self._end_turn()
        return True

    def _earlier(self) -> list[Remote]:
        """The earlier output's files, in the order in which they can go."""
        with bucket.in_mid_run():
            names = dict.fromkeys([*self._files, *self._outdated, *self._list_earlier()])
        found = [path for path in map(Remote.afresh, names) if path.exists()]
        return sorted(found, key=lambda x: (x != self._label, x != self._main, -x.size()))

    def _in_the_way(self, earlier: list[Remote], staged: list[_Staged]) -> list[Remote]:
        """Old and new files are never side by side. If only one differs, it is simply replaced."""
        same = {each.path for each in staged if each.path in earlier and each.is_there()}
        changed = {*earlier, *self._files} - same - {self._label}
        if len(changed) > 1:
            return [path for path in earlier if path not in same or path == self._main]
        return [path for path in earlier if path == self._label or path not in self._files]

    def _take_turn(self, staged: list[_Staged]) -> set[Remote]:
        """Returns what a command that was cut off has left."""
        marker, began = self._marker.afresh(), monotonic()
        uploads = {self._name(each.path): each.id for each in staged if each.id}
        last = [path.name for path in (self._main, self._label) if path]
        over, other = None, None
        while True:
            names = {
                *map(self._name, [*self._files, *self._outdated]),
                *(other.names if other else ()),
            }
            own = _Marker(self._writer, last, sorted(names), uploads)
            if _put(marker, msgspec.json.encode(own), over):
                return _left(self._main.parent, other)
            over, other = None, None
            if monotonic() < began + _TURN:
                sleep(0.5)
                continue
            over, other = marker.afresh().etag(), _read(marker)
            for name, id in other.uploads.items() if other else ():
                _abort(self._main.parent / name, id)
            began = monotonic()

    def _has_turn(self) -> bool:
        found = _read(self._marker.afresh())
        return found is not None and found.writer == self._writer

    def _end_turn(self) -> None:
        with suppress(SamebitsError):  # A marker that stays only delays the next writer.
            if self._has_turn():
                self._marker.unlink(is_first=True)

    def _name(self, path: Remote) -> str:
        return str(path).removeprefix(str(self._main.with_name("")))


def remains(output: Remote) -> set[Remote]:
    """The files that a command may have left of the output with this name, if it was cut off."""
    return _left(output.parent, _read(_marker_of(output)))


def _left(folder: Remote, marker: _Marker | None) -> set[Remote]:
    if marker is None or all((folder / name).afresh().exists() for name in marker.last):
        return set()
    # A main file that is there has a whole output beside it, which may be the earlier one.
    return {folder / name for name in marker.names if name != marker.last[0]}


def require_no_folder(path: Remote) -> None:
    """A bucket would take the file, and MinIO would then stop listing what is in the folder."""
    if path.is_root or path.afresh().is_dir():
        raise Refused(f"{path} is a folder. Name a file to write, as in {path / 'NAME'}.")


def _marker_of(output: Remote) -> Remote:
    """In a folder of its own, so that the output's folder holds no other files than the output."""
    return output.with_name(".unfinished") / output.name


def _read(marker: Remote) -> _Marker | None:
    if (data := marker.read_if_there(_SMALL)) is None:
        return None
    try:
        return msgspec.json.decode(data, type=_Marker)
    except msgspec.MsgspecError:
        raise Refused(f"{marker} was not written by samebits. Move it away.") from None


def _put(path: Remote, data: bytes, over: str | None) -> bool:
    return path.write(lambda x, key: x.put(key, data, over))


def _abort(path: Remote, id: str) -> None:
    path.write(lambda x, key: x.abort(key, id))
