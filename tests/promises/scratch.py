"""A storm in which hosts hold their shards on ext4 disks that fill, fail or are read-only."""

import fcntl
import os
import shutil
import struct
import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path
from signal import SIGKILL

import click

from tests.cluster.test_full_disk import fill
from tests.promises.storm import MACHINES, Storm

SHUT_DOWN, AT_ONCE = 0x8004587D, struct.pack("I", 2)  # ext4's ioctl, after which all I/O fails
WAYS = ["full", "failing", "read-only"]


class LocalDisk:
    """One machine's `TMPDIR`. Only its own mount namespace has it."""

    def __init__(self, folder, inside, name):
        self.place, self._image, self._inside = folder / "tmp", folder / f"{name}.img", inside
        self.place.mkdir(exist_ok=True)
        self._root = Path(f"/proc/{inside[1].removeprefix('--target=')}/root{self.place}")
        self._mount()

    def _run(self, *command):
        subprocess.run([*self._inside, *command], check=True)

    def _mount(self):
        self._image.touch()
        self._run("mkfs.ext4", "-q", "-m0", self._image, "4g")  # A spool leaves 2 GiB free.
        self._run("mount", "-o", "loop", self._image, self.place)
        self._empty = shutil.disk_usage(self._root).used

    def replace(self):
        self._run("umount", "--lazy", self.place)
        self._image.unlink()
        self._mount()

    def mount_again(self):
        """As after a boot: the journal is replayed, and files with no name are freed."""
        self._run("umount", self.place)
        self._run("mount", "-o", "loop", self._image, self.place)

    @property
    def taken(self):
        return shutil.disk_usage(self._root).used - self._empty

    @property
    def files(self):
        return sorted(set(os.listdir(self._root)) - {"lost+found"})

    @contextmanager
    def hanging(self):
        """Every write to it waits, and no signal ends that wait."""
        assert os.stat(self._root).st_dev != os.stat(self._root.parent).st_dev
        self._run("fsfreeze", "--freeze", self.place)
        try:
            yield
        finally:
            self._run("fsfreeze", "--unfreeze", self.place)

    def empty(self):
        (self._root / "filler").unlink()

    def fail(self, how):
        if how == "full":
            with (self._root / "filler").open("ab") as file, suppress(OSError):
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(self._root).free)
            fill(self._root / "filler")
        elif how == "read-only":
            self._run("mount", "-o", "remount,ro", self.place)
        else:
            assert os.stat(self._root).st_dev != os.stat(self._root.parent).st_dev
            fcntl.ioctl(folder := os.open(self._root, os.O_RDONLY), SHUT_DOWN, AT_ONCE)
            os.close(folder)


class Scratch(Storm):
    rounds = ("scratch", "scratch", "scratch", "rough")

    def __init__(self, folder, seed, store, timeout, large=None):
        if store == "bucket":
            raise click.UsageError("A bucket's hosts have no disks of their own. Give --store.")
        super().__init__(folder, seed, store, timeout, large)
        self.ways = self.random.sample(WAYS, len(WAYS))

    def _build(self, stack):
        super()._build(stack)
        insides = map(self.network.inside, range(MACHINES))
        self._disks = [LocalDisk(self.folder, each, n) for n, each in enumerate(insides)]

    def _prefix(self, machine):
        return [*super()._prefix(machine), "env", f"TMPDIR={self._disks[machine].place}"]

    def _scratch(self):
        """Two disks go bad. That costs no step, and recoveries from any fault still work."""
        self.ways.append(how := self.ways.pop(0))
        held = sum(disk.taken for disk in self._disks)
        self._kill_everything()
        for disk in self._disks:
            self.note("scratch", held=held, files=disk.files, taken=disk.taken)
        if how != "read-only":  # which a disk can't become while it has files open for writing
            self._calm()
            self.note("round", name="bad scratch")
        self.note("fault", name="scratch", how=how)
        for disk in (bad := self._disks[:2]):
            disk.fail(how)
        self._calm()
        for part in ("sb-rank", "", "sb-rank"):
            self.note("round", name="kill beside a bad scratch")
            self._strike(SIGKILL, part)
            self._calm()
        self._kill_everything()
        for disk in bad:
            disk.replace()

    def _hang_a_disk(self):
        """For a fleet, which must save new steps while a member's or the leader's disk hangs."""
        for is_leader in False, True:
            self._calm(least=MACHINES)
            hosts = self.running("host")
            client = next(c for c in hosts if (self._leader in c.processes()) == is_leader)
            self.note("fault", name="scratch", how="hangs")
            with self._disks[self._machines[client]].hanging():
                self._goes_on(f"a hanging disk, {is_leader=}")
