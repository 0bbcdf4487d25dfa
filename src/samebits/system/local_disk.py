"""Temporary files on this host's own disk. The kernel caches them in memory that nothing needs."""

import os
import re
import tempfile
from contextlib import suppress
from pathlib import Path

# Not tmpfs, whose pages can't be dropped, and nothing that crosses a network.
LOCAL_KINDS = frozenset({"ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "overlay"})
FOLDERS = ("/tmp", "/var/tmp")  # unless TMPDIR names one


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
