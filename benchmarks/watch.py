"""Runs a trainer on given cores, and watches its clock and memory from outside."""

import contextlib
import os
import re
import subprocess
import threading
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec

STEP = re.compile(r'^(?:step|\{"step":) (\d+)')


class Watched(msgspec.Struct, frozen=True):
    lines: list[str]
    first_step: float  # seconds from the launch until a step was printed
    memory: int  # the largest sum of all its processes' PSS, in bytes


def family(pid: int) -> list[int]:
    """A process and its descendants."""
    children: dict[int, list[int]] = {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # it has ended
            parent = int((path / "stat").read_text().rpartition(")")[2].split()[1])
            children.setdefault(parent, []).append(int(path.name))
    members = [pid]
    for member in members:
        members.extend(children.get(member, ()))
    return members


def memory(pid: int) -> int:
    """The PSS of a process and its descendants, or 0 if one ends while they are being read."""
    try:
        texts = [Path(f"/proc/{member}/smaps_rollup").read_text() for member in family(pid)]
    except OSError:  # its share of common pages moves to the others, and could count twice
        return 0
    return 1024 * sum(int(size) for text in texts for size in re.findall(r"\nPss: +(\d+)", text))


def watch(
    command: Sequence[str], cores: Sequence[int], timed: range, environment: Mapping[str, str]
) -> Watched:
    """Runs `command`. Reading memory stalls a process, so that pauses during the `timed` steps."""
    pinned = ["taskset", "-c", ",".join(map(str, cores)), *command]
    lines: list[str] = []
    seen: dict[int, float] = {}
    began = time.perf_counter()
    with subprocess.Popen(
        pinned, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:

        def listen() -> None:
            for line in process.stdout:
                lines.append(line.rstrip())
                if step := STEP.search(line):
                    seen.setdefault(int(step[1]), time.perf_counter() - began)

        listener = threading.Thread(target=listen)
        listener.start()
        peak = 0
        while process.poll() is None:
            running = max(list(seen), default=0) + 1
            if running > 1 and running not in timed:
                peak = max(peak, memory(process.pid))
            time.sleep(0.05)
        listener.join()
    if process.returncode:
        raise RuntimeError("\n".join([f"{command[:4]} exited {process.returncode}:", *lines[-25:]]))
    return Watched(lines, min(seen.values()), peak)


def first_cores(count: int | None) -> list[int]:
    """The first `count` cores that this process may use; all of them if None."""
    cores = sorted(os.sched_getaffinity(0))
    if count is not None and not 0 < count <= len(cores):
        raise SystemExit(f"Asked for {count} cores, but this process may use {len(cores)}.")
    return cores[:count]
