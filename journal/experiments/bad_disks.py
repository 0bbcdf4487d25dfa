"""Breaks real disks under three running hosts, and then kills one. See fleet-disk.md.

Usage, as root: unshare -m pytest -s -p tests.fleet.conftest journal/experiments/bad_disks.py

Each host has an ext4 file system of its own on a loop device. Frames, differences and attention's
results always go there, and an owner's states do in half of the cases.
"""

import fcntl
import os
import signal
import struct
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest

from tests.fleet.real import processes_of, signal_all

JOB = "model.dim=256", "model.ffn=512", "model.layers=2", "data.seq=32", "train.leaf_rows=1"
SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def shell(*words):
    subprocess.run([*map(str, words)], check=True, capture_output=True)


def full(disk, host):
    with suppress(OSError), (disk / "filler").open("wb") as file:
        for size in (1 << 28, 1 << 20, 1 << 12):
            with suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)


def frozen(disk, host):
    shell("fsfreeze", "--freeze", disk)


def failing(disk, host):
    folder = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(folder, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(folder)


def vanished(disk, host):
    shell("umount", "--lazy", disk)


def flipping(disk, host):
    """A bit in each sector of every file that is open now."""
    for link in (x for pid in processes_of(host) for x in Path(f"/proc/{pid}/fd").iterdir()):
        with suppress(OSError):
            if os.readlink(link).startswith(str(disk)):
                with link.open("r+b") as file:
                    data = bytearray(file.read())
                    data[::512] = bytes(each ^ 1 for each in data[::512])
                    os.pwrite(file.fileno(), data, 0)


@pytest.fixture
def disks(tmp_path):
    (points := tmp_path / "disks").mkdir()
    shell("mount", "-t", "tmpfs", "none", points)
    disks = [points / str(number) for number in range(3)]
    for disk in disks:
        disk.mkdir()
        shell("truncate", "-s", "4G", image := tmp_path / f"{disk.name}.img")
        shell("mkfs.ext4", "-q", "-m0", "-E", "lazy_journal_init=1", image)
        shell("mount", "-o", "loop,noinit_itable", image, disk)
        image.unlink()
    yield disks
    for disk in disks:
        subprocess.run(["fsfreeze", "--unfreeze", disk], capture_output=True)
    shell("umount", "--lazy", points)


@pytest.mark.parametrize("fault", [full, frozen, failing, vanished, flipping])
@pytest.mark.parametrize(("states", "broken"), [("memory", 3), ("files", 1), ("files", 3)])
def test_the_job_goes_on(run, disks, monkeypatch, fault, states, broken):
    run.overrides += JOB
    sizes = {"spool_bytes": 0, "disk_bytes": 10**10, "owner_bytes": 2**40 * (states == "memory")}
    run.shape(copies=1, recompute=1.01, attention_bytes=40_000, attention_disk_bytes=10**8, **sizes)
    hosts = []
    for disk in disks:
        monkeypatch.setenv("TMPDIR", str(disk))
        hosts += run.hosts(1, cluster__watchdog=15)
    monkeypatch.delenv("TMPDIR")
    run.works_on(hosts)
    assert run.trap("disk was used").exists()
    before, began = processes_of(*hosts), time.monotonic()
    for disk, host in [*zip(disks, hosts, strict=True)][:broken]:
        fault(disk, host)
    run.takes_steps(4)
    seconds, kept = time.monotonic() - began, len(before.keys() & processes_of(*hosts))
    signal_all(signal.SIGKILL, hosts[-1])
    run.takes_steps(4)
    signal_all(signal.SIGKILL, *hosts)
    run.check()
    print(f"\nRESULT {fault.__name__}, {broken} disks, states in {states}: 4 steps in", end=" ")
    print(f"{seconds:.0f} s, {kept} of 6 processes lived on; {run.causes[1:]}; {run.changes}")
