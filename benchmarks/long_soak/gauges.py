"""Measures what might grow with a run's age: its hosts' resources, its store, and its commands."""

import os
import re
import shutil
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from statistics import median

from benchmarks.long_soak.churn import Churn
from benchmarks.long_soak.commands import timed
from samebits.store.log.run_log import RunLog

Figures = dict[str, float]
MIB = 1 << 20
PERIODS = 10
ROLES = {"sb-agent": "agent", "sb-forks": "fork server", "sb-host": "host", "sb-rank": "rank"}


class Period:
    """A part of the run. What comes and goes within it is given as the median of many samples."""

    def __init__(self, fleet: Churn) -> None:
        self._fleet = fleet
        self._samples = defaultdict[str, list[float]](list)
        self._step, self._commits = fleet.step, len(fleet.commits)
        self._changes, self._generations = len(fleet.changes), len(fleet.generations)
        self._requests = fleet.tally.stat().st_size
        self._log = files_in(Path(fleet.url, "log"))

    def sample(self) -> None:
        fleet, figures = self._fleet, Counter[str]()
        for host in fleet.lasting:
            pids = descendants(host.pid)
            whose = "leader" if fleet.leader() in pids else "follower"
            for pid in pids:
                with suppress(OSError, KeyError):  # It has ended.
                    figures.update({f"{whose}'s {k}": v for k, v in resources(pid).items()})
        figures["temporary files with names"] = files_in(fleet.temporary)[0]
        for folder in Path(fleet.url).iterdir():
            if folder.name != "log":
                count, size = files_in(folder)
                figures.update({f"store, {folder.name}: files": count})
                figures.update({f"store, {folder.name}: MiB": size / MIB})
        for name, value in figures.items():
            self._samples[name].append(value)

    def figures(self) -> Figures:
        fleet, samples = self._fleet, self._samples
        for change in fleet.changes[self._changes :]:
            samples[f"time of a {change.kind}: s"].append(change.seconds)
        records = (commit.record for commit in fleet.commits[self._commits :])
        samples["time of a step: ms"] = [1000 * record.seconds for record in records]
        steps = fleet.step - self._step
        count, size = files_in(Path(fleet.url, "log"))
        return {name: median(values) for name, values in samples.items()} | {
            "changes": len(fleet.changes) - self._changes,
            "generations": len(fleet.generations) - self._generations,
            "requests a step": (fleet.tally.stat().st_size - self._requests) / steps,
            "log: new files a step": (count - self._log[0]) / steps,
            "log: new KiB a step": (size - self._log[1]) / steps / 1024,
        }


def descendants(pid: int) -> list[int]:
    """A host's processes. They are in its group, which is quicker to ask than their parents."""
    found = []
    for other in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(ProcessLookupError):
            if os.getpgid(other) == pid:
                found.append(other)
    return found


def resources(pid: int) -> Figures:
    """Files without a name are its shared memory and its temporary files, mapped or not."""
    status = dict(re.findall(r"(\w+):\s+(\S+)", Path(f"/proc/{pid}/status").read_text()))
    role = next((ROLES[name] for name in ROLES if status["Name"].startswith(name)), "launcher")
    descriptors = list(Path(f"/proc/{pid}/fd").iterdir())
    held = {}
    for descriptor in descriptors:
        with suppress(FileNotFoundError):
            if re.search(r"^/dev/shm/|\(deleted\)$", os.readlink(descriptor)):
                file = descriptor.stat()
                held[file.st_dev, file.st_ino] = 512 * file.st_blocks
    return {
        f"{role}: private MiB": int(status["RssAnon"]) / 1024,
        f"{role}: shared MiB": int(status["RssShmem"]) / 1024,
        f"{role}: MiB in files without a name": sum(held.values()) / MIB,
        f"{role}: mappings": Path(f"/proc/{pid}/maps").read_text().count("\n"),
        f"{role}: descriptors": len(descriptors),
        f"{role}: threads": int(status["Threads"]),
    }


def files_in(folder: Path) -> tuple[int, int]:
    """Their number and their bytes, hidden ones too."""
    sizes = []
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError):
                sizes.append(os.stat(f"{parent}/{name}").st_size)
    return len(sizes), sum(sizes)


def time_commands(url: str, folder: Path, with_backup: bool) -> Figures:
    """Beside the running job."""
    costs = {
        "status": timed(["status", url], folder),
        "log --last 20": timed(["log", url, "--last=20"], folder),
    }
    if with_backup:
        costs |= _time_a_backup(url, folder)
    return {
        f"command, {name}: {unit}": value
        for name, cost in costs.items()
        for unit, value in zip(("s", "requests"), cost, strict=True)
    }


def _time_a_backup(url: str, folder: Path) -> dict[str, tuple[float, int]]:
    """A resume takes one step on one host, in a copy of the backup."""
    backup, copy = folder / "backup", folder / "copy"
    costs = {
        "backup": timed(["backup", url, backup], folder),
        "verify": timed(["verify", backup], folder),
    }
    shutil.copytree(backup, copy, copy_function=os.link)
    until = RunLog.open(copy).state.step + 1
    resume = ["join", f"--run={copy}", f"--until={until}", "--address=127.0.0.1"]
    costs["resume"] = timed([*resume, "--ranks=1", "--threads=1", "--min-hosts=1"], folder)
    shutil.rmtree(copy)
    return costs


def table(periods: list[Figures]) -> str:
    """A row for each figure, and a column for each period."""

    def cell(value: float | None) -> str:
        text = "-" if value is None else f"{value:.3g}" if value < 100 else f"{value:.0f}"
        return text.rjust(9)

    names = sorted({name for period in periods for name in period})
    width = max(map(len, names))
    rows = (name.ljust(width) + "".join(cell(p.get(name)) for p in periods) for name in names)
    return "\n".join(rows)
