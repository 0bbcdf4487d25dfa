"""Replaces several files of one folder at once, so that a kill leaves all the old or all the new.

Each name first becomes a symbolic link to its old file, by way of one link, `now`. A single rename
points that at the new files. Each name then becomes a plain file again.
"""

import errno
import os
import shutil
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from pathlib import Path


class Swap:
    """Use it only in a writer's turn at the `folder`. `sync` makes a folder's names durable.

    Each `output` has its own hidden folder, since writers take turns only where there are locks.
    """

    def __init__(self, folder: Path, output: str, sync: Callable[[Path], None]) -> None:
        self._folder, self._sync = folder, sync
        self._hidden = folder / f".{output}.swap"  # with `old/`, `new/` and `now`

    def is_unsettled(self) -> bool:
        return self._hidden.exists()

    def stage(self, old: Collection[Path], new: Mapping[Path, Path]) -> bool:
        """`new` has the file for each name. Returns False if the file system has no links."""
        try:
            self._hidden.mkdir()
            for path in old:
                if path.is_symlink():
                    self._place_for("old", path).symlink_to(os.path.realpath(path))
                else:
                    os.link(path, self._place_for("old", path))
            for path, file in new.items():
                os.link(file, self._place_for("new", path))
            self._point("old")
        except OSError as error:  # File systems have many ways to say that they take no links.
            shutil.rmtree(self._hidden, ignore_errors=True)
            if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EIO):
                raise
            return False
        return True

    def commit(self) -> None:
        """After a failure, the names have their old files."""
        try:
            for folder, _, _ in os.walk(self._hidden):
                self._sync(Path(folder))
            self._sync(self._folder)
            for name in (names := self._names()):
                self._link(self._folder / name, self._target_of(name))
            self._sync_folders_of(names)
            self._point("new")  # the commit point
            self._sync(self._hidden)
        except OSError:
            self._point("old")
            raise
        finally:
            for _ in range(2):  # If both tries fail, the links work too.
                with suppress(OSError):
                    self._settle()

    def tidy_up(self) -> None:
        """Settles what a killed writer has left. A user may have renamed its links since."""
        names = self._names()
        by_target = {self._target_of(name): name for name in names}
        for folder in {self._folder / name.parent for name in names}:
            for path in [each for each in folder.glob("*") if each.is_symlink()]:
                name = by_target.get(os.readlink(path))
                if name and path != self._folder / name and path.exists():
                    (link := self._hidden / "link").unlink(missing_ok=True)
                    os.link(self._hidden / "now" / name, link, follow_symlinks=False)
                    link.replace(path)
        self._settle()

    def _settle(self) -> None:
        """Makes plain files of the links."""
        if not self.is_unsettled():
            return
        for name in (names := self._names()):
            path, file = self._folder / name, self._hidden / "now" / name
            if path.is_symlink() and os.readlink(path) == self._target_of(name):
                if os.path.lexists(file):
                    file.replace(path)
                else:
                    path.unlink()
        self._sync_folders_of(names)
        shutil.rmtree(self._hidden, ignore_errors=True)  # NFS keeps a file that is open.

    def _place_for(self, side: str, path: Path) -> Path:
        place = self._hidden / side / path.relative_to(self._folder)
        place.parent.mkdir(parents=True, exist_ok=True)
        return place

    def _names(self) -> list[Path]:
        sides = self._hidden / "old", self._hidden / "new"
        return sorted({x.relative_to(y) for y in sides for x in y.rglob("*") if not x.is_dir()})

    def _target_of(self, name: Path) -> str:
        """It is relative, so that a copy of the folder works too."""
        start = os.path.realpath(self._folder / name.parent)
        return os.path.relpath(Path(os.path.realpath(self._hidden), "now", name), start)

    def _sync_folders_of(self, names: list[Path]) -> None:
        for folder in filter(Path.exists, sorted({self._folder / x.parent for x in names})):
            self._sync(folder)

    def _point(self, side: str) -> None:
        self._link(self._hidden / "now", side)

    def _link(self, path: Path, target: str) -> None:
        (link := self._hidden / "link").unlink(missing_ok=True)
        link.symlink_to(target)
        link.replace(path)
