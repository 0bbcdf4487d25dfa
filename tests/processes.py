"""Finding and waiting for the processes that a test started."""

import os
import time
from pathlib import Path

PATIENCE = 120.0


def wait_for(condition, what="it", seconds=PATIENCE):
    """The first true value of `condition()`."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {seconds} s for {what}"
        time.sleep(0.01)
    return value


def _stat(pid):
    """A process's name, state and parent, or None if it is gone."""
    try:
        text = Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return None
    name, _, rest = text.partition("(")[2].rpartition(") ")
    return name, rest.split()[0], int(rest.split()[1])


def alive(pid):
    stat = _stat(pid)
    return stat is not None and stat[1] not in "ZX"


def is_anothers(pid):
    """Whether that id is in use, but not for a child. Ids come round every few minutes."""
    stat = _stat(pid)
    return stat is not None and stat[2] != os.getpid()


def is_asleep(pid):
    """Whether its main thread waits in a system call that a signal would interrupt."""
    return _stat(pid)[1] == "S"


def is_still(pid):
    """Whether no thread runs. One in a call to a slow disk ends that call before it stops."""
    threads = (_stat(f"{pid}/task/{task.name}") for task in Path(f"/proc/{pid}/task").glob("*"))
    return all(stat is None or stat[1] in "TZX" for stat in threads)


def descendants(root):
    """The names of the living processes below `root`, by their ids."""
    stats = {int(pid): _stat(pid) for pid in os.listdir("/proc") if pid.isdigit()}
    found, parents = {}, {root}
    while parents:
        parents = {pid for pid, stat in stats.items() if stat and stat[2] in parents}
        found |= {pid: stats[pid][0] for pid in parents if stats[pid][1] not in "ZX"}
    return found
