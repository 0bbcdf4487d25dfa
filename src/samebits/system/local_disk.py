"""Temporary files on this host's own disk. The kernel caches them in memory that nothing needs."""

import fcntl
import os
import re
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

# Not tmpfs, whose pages can't be dropped, and nothing that crosses a network.
LOCAL_KINDS = frozenset({"ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "overlay"})
FOLDERS = ("/tmp", "/var/tmp")  # unless TMPDIR names one
_MARK = ".delete-if-unlocked"


def folder() -> str | None:
    """The folder for such files, or None if there is no such disk."""
    for name in [named] if (named := os.environ.get("TMPDIR")) else FOLDERS:
        with suppress(OSError), tempfile.TemporaryFile(dir=name) as file:
            if _kind(file.fileno()) in LOCAL_KINDS:
                return name
    return None


def unnamed_file() -> int | None:
    """Its descriptor, or None if there is no such disk. It goes with its last process."""
    if name := folder():
        with suppress(OSError), tempfile.TemporaryFile(dir=name) as file:
            return os.dup(file.fileno())
    return None


@contextmanager
def temporary_folder() -> Iterator[str]:
    """A folder for large files that need names. The next call deletes any that a kill has left."""
    local = folder()
    root = Path(local or tempfile.gettempdir())
    for other in root.glob("samebits-*"):
        with suppress(OSError):
            if other.lstat().st_uid == os.getuid():
                with (other / _MARK).open("r+b") as mark:
                    fcntl.flock(mark, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    shutil.rmtree(other)
    with (
        tempfile.TemporaryDirectory(prefix="samebits-", dir=root) as name,
        Path(name, "new").open("wb") as own_mark,
    ):
        if local:  # Elsewhere a lock may be refused, or unseen by other machines.
            fcntl.flock(own_mark, fcntl.LOCK_EX)
            Path(name, "new").rename(Path(name, _MARK))  # so that nobody finds it unlocked
        Path(name, "files").mkdir()
        yield str(Path(name, "files"))


def exists() -> bool:
    return folder() is not None


def free_bytes(fd: int) -> int:
    disk = os.fstatvfs(fd)
    return disk.f_bavail * disk.f_frsize


def _kind(fd: int) -> str:
    """The type of the file system that an open file is on."""
    mount = re.findall(r"mnt_id:\s*(\d+)", Path(f"/proc/self/fdinfo/{fd}").read_text())
    for line in Path("/proc/self/mountinfo").read_text(errors="replace").splitlines():
        if line.split()[:1] == mount:
            return line.partition(" - ")[2].split()[0]
    return ""
