"""The processes that call a feed's function for the ranks of this machine.

The feed server is a fork of the user's script, made as training begins. It forks a feeder for each
rank that connects, and ends it when that rank goes. A feeder maps its host's working copies.
"""

import copy
import gc
import mmap
import os
import select
import signal
import socket
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection
from typing import Any, NamedTuple

import numpy as np

from samebits.arithmetic import machine
from samebits.config import Table
from samebits.data import Feed
from samebits.data.dataset import Batch
from samebits.errors import SamebitsError, Unavailable
from samebits.job import Job
from samebits.job.definition import MakeRows
from samebits.layout.layout import Layout
from samebits.spec import Spec
from samebits.system import processes, script_copy
from samebits.system.inherited import Inherited
from samebits.system.signal_relay import CREDENTIALS
from samebits.system.signals import STOP_SIGNALS, left_alone
from samebits.training.host_memory import HostMemory

_TRIES = 5  # at one step's rows, while stop signals end the feeder
_POLL_MILLISECONDS = 100
_DEAD_POOLS = (
    "\nA pool that the script has started can't be used here. Make the pool in the function."
)


class FeederKilled(Unavailable):
    """Something killed the feeder. That counts as the kill of its rank would."""


class _Place(NamedTuple):
    """Where an array lies in the file of a host's weights."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    offset: int
    strides: tuple[int, ...]


class _Greeting(NamedTuple):
    spec: Spec
    sources: Table
    instruction_set: str
    copies: list[dict[str, _Place]]


class _Ended(NamedTuple):
    """The feed server's word that a feeder has died."""

    code: int
    how: str


@dataclass(frozen=True)
class _Served:
    """Stands for a job's `feeder` in the processes that only have the feed server's address."""

    address: str

    def __call__(self, *_: object) -> MakeRows:
        raise SamebitsError("Only the feed server can call the feed's function.")


@contextmanager
def feed_server(job: Job) -> Iterator[Job]:
    """`job` as its ranks get it: with the server's address in place of any feed's function."""
    if not (job.feeder and isinstance(job.data, Feed)):
        yield job
        return
    served = copy.copy(job)
    address = f"\0samebits-feed-{os.urandom(16).hex()}"
    served.data, served.feeder = job.data.example_only(), _Served(address)
    script_copy.end_openmp_threads()
    script_copy.flush(script_copy.buffered_files())
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(address)
        listener.listen()
        serve = partial(_fork_feeders, job, listener)
        server = processes.fork("sb-feed-server", serve, Inherited(shares_written=True))
    with server.sock:
        try:
            yield served
        finally:
            server.end()


def rows_maker(job: Job, layout: Layout, memory: HostMemory, rank: int) -> MakeRows | None:
    """Only the first rank of a host with all weights gets one."""
    host = memory.host
    is_first = layout.holds_whole_model(host) and rank == layout.ranks_on(host).start
    if is_first and isinstance(job.feeder, _Served):
        return _FeederClient(job.feeder.address, job, memory)
    return None


class _FeederClient:
    def __init__(self, address: str, job: Job, memory: HostMemory) -> None:
        self._address, self._job, self._memory = address, job, memory
        self._pipe: Connection[Any, Any] | None = None

    def __call__(self, step: int) -> Batch:
        """A stop signal may have killed a reward's checker, so it ends the feeder with its rows."""
        for _ in range(_TRIES):
            answer = self._ask(step)
            if isinstance(answer, SamebitsError):
                raise answer
            if not isinstance(answer, _Ended):
                return answer
            self._pipe = None
            code, how = answer
            if -code not in STOP_SIGNALS:
                break
        kind = FeederKilled if -code in (signal.SIGKILL, *STOP_SIGNALS) else SamebitsError
        raise kind(f"The process that makes the rows of step {step} {how}.")

    def _ask(self, step: int) -> Batch | SamebitsError | _Ended:
        try:
            self._pipe = self._pipe or self._connect()
            self._pipe.send((step, self._memory.turn_of(step)))
            answer: Batch | SamebitsError = self._pipe.recv()
        except (EOFError, OSError):
            return self._how_it_ended()
        return answer

    def _how_it_ended(self) -> _Ended:
        try:
            ended: _Ended = self._server.recv()
        except (EOFError, OSError):
            return _Ended(-signal.SIGKILL, "was killed with the one that starts it")
        return ended

    def _connect(self) -> "Connection[Any, Any]":
        job, memory = self._job, self._memory
        ours, theirs = socket.socketpair()
        pipe: Connection[Any, Any] = Connection(ours.detach())
        with theirs, socket.socket(socket.AF_UNIX) as server:
            self._server: Connection[Any, Any] = Connection(os.dup(server.fileno()))
            server.connect(self._address)
            socket.send_fds(server, [b"\n"], [theirs.fileno(), memory.weights_file])
        start = memory.weight_bytes.ctypes.data
        copies = [
            {
                name: _Place(array.shape, array.dtype, array.ctypes.data - start, array.strides)
                for name, array in each.weights.items()
            }
            for each in memory.copies
        ]
        pipe.send(_Greeting(job.spec, job.sources, machine.instruction_set(), copies))
        return pipe


def _fork_feeders(job: Job, listener: socket.socket, _: socket.socket) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    gc.unfreeze()  # or the script's objects couldn't be found
    script_copy.renew_thread_pools()
    if "tokenizers" in sys.modules:  # It would wait for the script's threads.
        os.environ["TOKENIZERS_PARALLELISM"] = "false"
    advice = _DEAD_POOLS * script_copy.close_process_pools()
    files = script_copy.buffered_files()
    feeders: dict[socket.socket, processes.Child] = {}
    while True:
        poll = select.poll()
        for sock in listener, *feeders:
            poll.register(sock, select.POLLIN)
        ready = dict(poll.poll(_POLL_MILLISECONDS))
        for rank, child in list(feeders.items()):
            child.poll()
            if rank.fileno() in ready or child.code is not None:
                how = feeders.pop(rank).end()
                with Connection(rank.detach()) as pipe, suppress(OSError):
                    pipe.send(_Ended(child.code or 0, how))
        if listener.fileno() in ready:
            rank = listener.accept()[0]
            if descriptors := _descriptors_from(rank):
                link, weights = descriptors
                main = partial(_feed, job, link, weights, files, advice)
                inherited = Inherited(shares_written=True, keeps=descriptors)
                feeders[rank] = processes.fork("sb-feeder", main, inherited)
                feeders[rank].sock.close()
            for descriptor in descriptors:
                os.close(descriptor)


def _descriptors_from(rank: socket.socket) -> list[int]:
    """The pipe and the weights of a rank, or none if it has gone, or is another user's process."""
    peer = rank.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, CREDENTIALS.size)
    if CREDENTIALS.unpack(peer)[1] != os.geteuid():
        return []
    return socket.recv_fds(rank, 1, 2)[1]


def _feed(
    job: Job, descriptor: int, weights: int, files: list[Any], advice: str, _: socket.socket
) -> None:
    for number in set(STOP_SIGNALS) - left_alone():
        signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
    os.set_inheritable(descriptor, False)
    pipe: Connection[Any, Any] = Connection(descriptor)
    os.register_at_fork(after_in_child=pipe.close)  # The rank must see this process end.
    with suppress(EOFError, ConnectionError):  # The rank was killed, and this process soon is.
        greeting: _Greeting = pipe.recv()
        mapped = mmap.mmap(weights, 0)
        os.close(weights)
        copies = [
            {name: np.ndarray(buffer=mapped, **place._asdict()) for name, place in places.items()}
            for places in greeting.copies
        ]
        job = job.with_spec(greeting.spec)
        job.sources = greeting.sources
        turn = 0
        assert job.feeder
        with machine.using(1, greeting.instruction_set):
            make = job.feeder(job, lambda step: copies[turn])
        while True:
            step, turn = pipe.recv()
            try:
                answer: object = make(step)
                script_copy.flush(files)
            except Exception as error:
                failure = processes.portable(error, "The feeder")
                answer = type(failure)(f"{failure}{advice}") if advice else failure
            pipe.send(answer)
