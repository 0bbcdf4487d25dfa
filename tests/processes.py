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


def name_of(pid):
    stat = _stat(pid)
    return stat[0] if stat else ""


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
    return _states_of_threads(pid) <= set("TZX")


def runs_no_more(pid):
    """After SIGSTOP: whether each thread has stopped, or waits in a call that it can't leave."""
    return _states_of_threads(pid) <= set("TtZXD")


def _states_of_threads(pid):
    try:
        threads = os.listdir(f"/proc/{pid}/task")
    except OSError:
        return set()
    return {stat[1] for thread in threads if (stat := _stat(f"{pid}/task/{thread}"))}


def leads_a_session(pid):
    try:
        return os.getsid(pid) == pid
    except ProcessLookupError:
        return False


def descendants(root):
    """The names of the living processes below `root`, by their ids."""
    stats = {int(pid): _stat(pid) for pid in os.listdir("/proc") if pid.isdigit()}
    found, parents = {}, {root}
    while parents:
        parents = {pid for pid, stat in stats.items() if stat and stat[2] in parents}
        found |= {pid: stats[pid][0] for pid in parents if stats[pid][1] not in "ZX"}
    return found
