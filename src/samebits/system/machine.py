"""The cores and memory that this process may use, within its container's limits."""

import ctypes
import math
import os
import re
import socket
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import chain, groupby
from pathlib import Path

from xxhash import xxh3_64_hexdigest

CGROUPS = Path("/sys/fs/cgroup")
MEMBERSHIP = Path("/proc/self/cgroup")
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


def cores() -> list[int]:
    """The CPUs that this process may run on, with the threads of one core side by side."""
    return sorted(os.sched_getaffinity(0), key=lambda cpu: (_core_of(cpu), cpu))


def halves() -> list[list[int]]:
    """Two parts of those CPUs that have no core in common, or none if there is only one core."""
    groups = [list(group) for _, group in groupby(cores(), key=lambda cpu: _core_of(cpu) or cpu)]
    middle = len(groups) // 2
    return [list(chain(*part)) for part in (groups[:middle], groups[middle:])] if middle else []


@contextmanager
def confined_to(cpus: Sequence[int]) -> Iterator[None]:
    """Keeps this process's threads, and the processes that it starts, on these CPUs."""
    ours, before = os.sched_getaffinity(0), {}
    try:
        for thread in _threads():
            with suppress(ProcessLookupError):
                before[thread] = os.sched_getaffinity(thread)
                os.sched_setaffinity(thread, cpus)
        yield
    finally:
        for thread in _threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread, before.get(thread, ours))


def _threads() -> list[int]:
    return [int(name) for name in os.listdir("/proc/self/task")]


def _core_of(cpu: int) -> list[int]:
    folder = Path(f"/sys/devices/system/cpu/cpu{cpu}/topology")
    return _numbers(folder / "physical_package_id") + _numbers(folder / "core_id")


def core_count() -> int:
    """How many CPUs can be busy at once. A container's quota may allow fewer than it shows."""
    counts = [len(os.sched_getaffinity(0))]
    for group in _groups("cpu"):
        match _numbers(group / "cpu.max", group / "cpu.cfs_quota_us", group / "cpu.cfs_period_us"):
            case [quota, period]:
                counts.append(math.ceil(quota / period))
    return min(counts)


def current_cpu() -> int:
    """The one that this thread is on."""
    return int(ctypes.pythonapi.sched_getcpu())


def identity() -> str:
    """The same for all processes that compete for the same CPUs, as far as they can tell."""
    boot = _text(BOOT_ID)
    return xxh3_64_hexdigest(
        f"{boot} {os.uname().nodename} {sorted(os.sched_getaffinity(0))}".encode()
    )


def name() -> str:
    """What the machine is known by when it computes wrongly, whichever process runs on it.

    A pod's or container's hostname moves between machines. So if it isn't told its node's name, it
    goes by the kernel's boot id, which all containers on a machine share.
    """
    if node := os.environ.get("NODE_NAME"):
        return node
    hostname, boot = socket.gethostname(), _text(BOOT_ID).strip()
    contained = "KUBERNETES_SERVICE_HOST" in os.environ or re.fullmatch("[0-9a-f]{12}", hostname)
    return f"boot-{boot}" if contained and boot else hostname


def zone() -> str:
    """The cloud's zone that the machine is in, if the user has named it."""
    return os.environ.get("SAMEBITS_ZONE", "").strip()


def processor() -> str:
    """The processor's name, for the run's records."""
    with open("/proc/cpuinfo") as lines:
        names = (line.partition(":")[2].strip() for line in lines if line.startswith("model name"))
        return next(names, os.uname().machine)


def pin(weights: Sequence[int], index: int) -> None:
    """Keep this thread on its slice of the CPUs, if there are at least `sum(weights)` of them.

    The slices always cover every CPU. So jobs that know nothing of each other spread evenly, where
    giving each rank the next free CPU would pile them all on the first ones.
    """
    cpus, total, before = cores(), sum(weights), sum(weights[:index])
    if total <= len(cpus):
        ours = cpus[before * len(cpus) // total : (before + weights[index]) * len(cpus) // total]
        os.sched_setaffinity(0, ours)


def memory_nodes(cpus: Iterable[int]) -> frozenset[str]:
    """The NUMA nodes that these CPUs belong to."""
    folders = (Path(f"/sys/devices/system/cpu/cpu{cpu}") for cpu in cpus)
    return frozenset(node.name for folder in folders for node in folder.glob("node[0-9]*"))


def available_memory() -> int:
    """Bytes that can be used without swapping, or being stalled or killed for a group's limit."""
    limits = [_table(Path("/proc/meminfo"))["MemAvailable:"] * 1024]
    for group in _groups("memory"):
        limit = _numbers(*(group / f"memory.{name}" for name in ("max", "high", "limit_in_bytes")))
        used = _numbers(group / "memory.current", group / "memory.usage_in_bytes")
        if limit and used:
            stat = _table(group / "memory.stat")
            cache = (
                stat.get(f"total_{k}", stat.get(k, 0)) for k in ("active_file", "inactive_file")
            )
            limits.append(min(limit) - used[0] + sum(cache))
    return max(min(limits), 0)


def _groups(controller: str) -> Iterator[Path]:
    """The folders of this process's control group and of those above it, in either version."""
    for line in _text(MEMBERSHIP).splitlines():
        _, controllers, path = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            own = Path(path.lstrip("/"))
            yield from (CGROUPS / controllers / folder for folder in [own, *own.parents])


def _numbers(*paths: Path) -> list[int]:
    """The counts in these files. "max" and -1, which mean no limit, are left out."""
    return [int(word) for path in paths for word in _text(path).split() if word.isdigit()]


def _table(path: Path) -> dict[str, int]:
    return {row[0]: int(row[1]) for row in map(str.split, _text(path).splitlines())}


def _text(path: Path) -> str:
    try:
        return path.read_text()
    except OSError:
        return ""
