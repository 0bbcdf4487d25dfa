import multiprocessing
import os
import signal
import subprocess
import sys
import threading

import pytest

from samebits.errors import Damaged, Refused, SamebitsError
from samebits.training.spawn import run_ranks
from tests.processes import alive, descendants, wait_for


def test_ranks_are_numbered_host_by_host_and_their_messages_stream():
    def work(host, rank, memory, process):
        mesh = process.mesh
        process.tell(rank)
        mesh.send((rank + 1) % 3, 1, "ring", [bytes([rank])])
        return host, memory, mesh.receive((rank - 1) % 3, 1, "ring").wait()[0]

    messages = []
    results = run_ranks([2, 0, 1], lambda host: f"for {host}", work, on_message=messages.append)
    assert results == [(0, "for 0", 2), (0, "for 0", 0), (2, "for 2", 1)]
    assert sorted(messages) == [0, 1, 2]


def divide():
    return 1 // 0


def damage():
    raise Damaged("A shard is short.")


@pytest.mark.parametrize(
    ("fault", "kind", "text"),
    [
        (divide, SamebitsError, r"(?s)^Rank 1 raised an exception.*in divide.*ZeroDivisionError"),
        (damage, Damaged, r"^A shard is short\.$"),
        (
            lambda: os.kill(os.getpid(), signal.SIGKILL),
            SamebitsError,
            "Rank 1 was killed by SIGKILL",
        ),
        (lambda: os._exit(3), SamebitsError, "Rank 1 exited with code 3"),
    ],
)
def test_one_ranks_failure_ends_the_ranks_that_wait_for_it(fault, kind, text):
    def work(host, rank, memory, process):
        mesh = process.mesh
        process.tell(os.getpid())
        if rank == 1:
            for peer in (0, 2):
                mesh.receive(peer, 1, "here").wait()
            fault()
        mesh.send(1, 1, "here", [b""])
        mesh.receive(1, 1, "never").wait()

    pids = []
    with pytest.raises(kind, match=text):
        run_ranks([3], int, work, on_message=pids.append)
    assert pids and not any(map(alive, pids))


@pytest.mark.parametrize("library", [threading, multiprocessing])
def test_a_job_that_cant_be_pickled_is_refused_with_the_cause(library):
    lock, over = library.Lock(), threading.Event()
    threading.Thread(target=over.wait).start()  # so that this process can't just fork
    try:
        with pytest.raises(Refused, match=r"can't be handed to its processes: .*[Ll]ock"):
            run_ranks([1], int, lambda *_: lock)
    finally:
        over.set()


class Delegating:
    def __init__(self):
        self.inner = []

    def __getattr__(self, name):
        return getattr(self.inner, name)


def test_and_so_is_one_that_cant_be_unpickled(monkeypatch):
    monkeypatch.setattr("samebits.transport.pipes._may_fork", lambda: False)
    wrapper = Delegating()
    with pytest.raises(Refused, match=r"(?s)can't be handed.*unpickle.*RecursionError"):
        run_ranks([1], int, lambda *_: wrapper)


THREAD = "threading.Thread(target=time.sleep, args=[600], daemon=True).start()"
SCRIPT = """
import threading, time
{threads}
from samebits.training.spawn import run_ranks
print("once", flush=True)
run_ranks([2, 1], int, lambda *_: time.sleep(600))
"""


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
@pytest.mark.parametrize("threads", ["", THREAD], ids=["fork", "spawn"])
def test_no_process_outlives_its_caller_even_if_stopped(tmp_path, threads, number):
    script = tmp_path / "unguarded.py"
    script.write_text(SCRIPT.format(threads=threads))
    environment = {**os.environ, "OPENBLAS_NUM_THREADS": "1"}
    with subprocess.Popen(
        [sys.executable, script], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=environment
    ) as caller:
        wait_for(lambda: sum("rank" in name for name in descendants(caller.pid).values()) == 3)
        family = descendants(caller.pid)
        assert len(family) == (4 if threads else 3)
        for pid in family:
            os.kill(pid, signal.SIGSTOP)
        caller.send_signal(number)
        wait_for(lambda: not any(map(alive, family)), "the descendants to end", 5)
        assert caller.stdout.read() == b"once\n"


def test_the_hosts_memory_may_take_more_files_than_the_soft_limit():
    script = """
import resource
from samebits.tensor_parallel.shared_memory import GroupMemory
from samebits.training.spawn import run_ranks

resource.setrlimit(resource.RLIMIT_NOFILE, (32, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
print(run_ranks([1], lambda host: [GroupMemory(2) for _ in range(40)], lambda *each: len(each[2])))
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "[40]\n"
