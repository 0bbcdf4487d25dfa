"""A limit on some processes' memory, and their peaks of memory and disk."""

import os
import re
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from benchmarks.watch import family
from samebits.system import machine

SAMPLE_SECONDS = 0.03
SAMPLES_A_LOOK = 30  # at the processes and their files


def numbers(path: Path) -> dict[str, int]:
    rows = re.findall(r"^(\w+):?\s+(\d+)", path.read_text(), re.MULTILINE)
    return {name: int(count) for name, count in rows}


class Limit:
    """A new control group inside this process's own. Raises OSError if it can't make one."""

    def __init__(self, nbytes: int) -> None:
        lines = [line.split(":", 2) for line in machine.MEMBERSHIP.read_text().splitlines()]
        paths = {controllers: path.lstrip("/") for _, controllers, path in lines}
        is_first_version = "memory" in paths
        kind = "memory" if is_first_version else ""
        self.folder = machine.CGROUPS / kind / paths[kind] / f"one-host-{os.getpid()}"
        self._usage = "memory.usage_in_bytes" if is_first_version else "memory.current"
        self.folder.mkdir()
        try:
            limit = "memory.limit_in_bytes" if is_first_version else "memory.max"
            (self.folder / limit).write_text(str(nbytes))
        except OSError:
            self.close()
            raise

    def enter(self) -> None:
        (self.folder / "cgroup.procs").write_text(str(os.getpid()))

    def used(self) -> int:
        """All that is charged to it but the pages of files, which the kernel can drop."""
        before = int((self.folder / self._usage).read_text())
        stat = numbers(self.folder / "memory.stat")
        after = int((self.folder / self._usage).read_text())
        cached = stat["active_file"] + stat["inactive_file"]
        own = stat.get("rss", stat.get("anon", 0)) + stat["shmem"]
        # Pages that the kernel is dropping are on no list, so the difference alone would jump.
        return min(min(before, after) - cached, own + self._in_kernel(stat))

    def _in_kernel(self, stat: dict[str, int]) -> int:
        if "kernel" in stat:
            return stat["kernel"] + stat["sock"]
        return sum(int(x.read_text()) for x in self.folder.glob("memory.kmem*.usage_in_bytes"))

    def close(self) -> None:
        while self.folder.joinpath("cgroup.procs").read_text():
            time.sleep(0.1)
        self.folder.rmdir()


class WholeMachine:
    """In place of a `Limit`: how far the available memory has fallen, but for this process's."""

    def __init__(self) -> None:
        self._before = self._left()

    def enter(self) -> None:
        pass

    def used(self) -> int:
        return self._before - self._left()

    def close(self) -> None:
        pass

    def _left(self) -> int:
        ours = numbers(Path("/proc/self/status"))["RssAnon"]
        return 1024 * (numbers(Path("/proc/meminfo"))["MemAvailable"] + ours)


class Gauge:
    """Follows the process `pid` and its descendants."""

    def __init__(self, limit: Limit | WholeMachine, pid: int) -> None:
        self._limit, self._pid = limit, pid
        self._peaks, self.most = Counter[str](), 0
        self._names: dict[int, str] = {}
        self._done = Counter[str]()
        threading.Thread(target=self._sample, daemon=True).start()

    def take(self) -> Counter[str]:
        """The peaks in bytes since the last call, and the bytes and CPU seconds used since then."""
        peaks, self._peaks = self._peaks, Counter()
        done = Counter[str]()
        for pid, name in self._names.items():
            with suppress(OSError):
                io = numbers(Path(f"/proc/{pid}/io"))
                stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                done.update(read=io["read_bytes"], written=io["write_bytes"])
                seconds = (int(stat[11]) + int(stat[12])) // os.sysconf("SC_CLK_TCK")
                done["rank_seconds" if name.startswith("sb-rank") else "host_seconds"] += seconds
        before, self._done = self._done, done
        return peaks + (done - before)

    def _sample(self) -> None:
        while True:
            with suppress(OSError, KeyError):  # A process has ended.
                self._look()
                hosts = [pid for pid, name in self._names.items() if name == "sb-host"]
                for _ in range(SAMPLES_A_LOOK):
                    self._note("memory", self._limit.used())
                    self.most = max(self.most, self._peaks["memory"])
                    for pid in hosts:
                        status = numbers(Path(f"/proc/{pid}/status"))
                        self._note("host", 1024 * status["RssAnon"])
                    time.sleep(SAMPLE_SECONDS)
            time.sleep(SAMPLE_SECONDS)

    def _look(self) -> None:
        pids = family(self._pid)
        self._names = {pid: Path(f"/proc/{pid}/comm").read_text().strip() for pid in pids}
        files = {}
        for link in (link for pid in pids for link in Path(f"/proc/{pid}/fd").iterdir()):
            with suppress(OSError):
                target = os.readlink(link)
                if target.endswith("(deleted)") and not target.startswith("/memfd"):
                    stat = link.stat()
                    files[stat.st_ino] = 512 * stat.st_blocks
        self._note("disk", sum(files.values()))

    def _note(self, name: str, nbytes: int) -> None:
        self._peaks[name] = max(self._peaks[name], nbytes)
