"""The stores that a storm can run on. Each has a `url`, and can `fail` until it is mended."""

import os
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path
from signal import SIGCONT, SIGSTOP

import pytest

from tests import needs
from tests.cluster.test_full_disk import fill
from tests.store.servers import Minio

STORES = ("directory", "bucket", "ext4")


class Disk:
    """A file system that only the hub's namespace has. On ext4, direct I/O is really direct."""

    def __init__(self, folder, network, kind, size):
        hub, mount = network.inside("hub"), folder / "disk"
        mount.mkdir()
        source = ["-t", "tmpfs", "-o", f"size={size}", "x"]
        if kind == "ext4":
            needs.program("mkfs.ext4")
            (folder / "image").touch()
            subprocess.run(["mkfs.ext4", "-q", "-m0", folder / "image", size], check=True)
            source = ["-o", "loop", folder / "image"]
        subprocess.run([*hub, "mount", *source, mount], check=True)
        self.root = Path(f"/proc/{hub[1].removeprefix('--target=')}/root{mount}")
        self.url = str(self.root / "run")

    def way_to_fail(self, random):
        return "full"

    def fail(self, how):
        filler = self.root / "filler"
        with filler.open("ab") as file, suppress(OSError):  # the job may have taken the rest
            os.posix_fallocate(file.fileno(), file.tell(), shutil.disk_usage(self.root).free)
        fill(filler)
        return lambda: filler.unlink(missing_ok=True)


class Bucket:
    def __init__(self, folder, stack):
        self._minio = Minio(folder / "minio").start()
        stack.callback(self._minio.stop)
        self.url = self._minio.use(stack.enter_context(pytest.MonkeyPatch.context()))

    def way_to_fail(self, random):
        return "stopped" if random.random() < 0.5 else "killed"

    def fail(self, how):
        minio = self._minio
        if how == "stopped":
            minio.process.send_signal(SIGSTOP)
            return lambda: minio.process.send_signal(SIGCONT)
        minio.stop()
        return lambda: minio.process.poll() is None or minio.start()
