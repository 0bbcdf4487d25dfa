"""The files on a disk that a pattern matches.

`glob` would leave out whatever it can't reach, such as the shards on a disk that isn't mounted.
"""

import fnmatch
import glob
import os
import stat
from collections.abc import Iterable, Iterator, Sequence
from functools import cache
from pathlib import Path

from samebits.data.bucket import File, OnFolder, exists
from samebits.errors import Refused
from samebits.userfiles import mode_of, reading


def matching_on_disk(pattern: str, base: Path, on_folder: OnFolder) -> Sequence[File]:
    path = (base / pattern).absolute()
    if (mode := mode_of(path)) is not None:
        if stat.S_ISDIR(mode):
            raise Refused(f"{path} is a folder. Name the files in it, as in {path / '*'}.")
        return [path]
    if exists(Path(f"{path}.idx")):
        return [Path(f"{path}.bin")]
    parts = Path(pattern).parts
    if parts[-1:] == ("**",):
        parts = (*parts, "*")
    # With two of `**`, a file is found once for each way to reach it.
    return sorted(set(_walk(base.absolute(), parts, on_folder)), key=str)


def require_each_once(paths: Iterable[File]) -> None:
    """Refuses a file that a link to its folder gives a second name. One name may be repeated."""
    real = cache(os.path.realpath)
    firsts: dict[tuple[str, str], Path] = {}
    for path in (each for each in paths if isinstance(each, Path)):
        if (first := firsts.setdefault((real(path.parent), path.name), path)) != path:
            raise Refused(
                f"{first} and {path} are one file, which would be read twice. Narrow the pattern."
            )


def _walk(path: Path, parts: Sequence[str], on_folder: OnFolder) -> Iterator[Path]:
    with reading(path):
        if (mode := mode_of(path)) is None:
            if mode_of(path, follow=False) is None:
                return
            raise Refused(f"{path} is a link that leads nowhere. Restore its target, or remove it.")
        if not parts:
            if stat.S_ISREG(mode):
                yield path
            elif stat.S_ISDIR(mode):
                on_folder(path)
            return
        if not stat.S_ISDIR(mode):
            return
        names = _names(path, parts[0])
    if parts[0] == "**":
        yield from _walk(path, parts[1:], on_folder)
    for name in names:
        yield from _walk(path / name, parts if parts[0] == "**" else parts[1:], on_folder)


def _names(folder: Path, part: str) -> list[str]:
    if not glob.has_magic(part):
        return [part]
    # Only root may list the folder that a file system keeps for its repairs.
    names = [name for name in os.listdir(folder) if name != "lost+found"]
    return fnmatch.filter([n for n in names if part[0] == "." or n[0] != "."], part)
