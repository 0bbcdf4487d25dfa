"""How a rank gets rows from a feed's function, which runs in the user's own process.

The thread that called `train` or `join` answers between its events. It maps the working copies of
the rank's host.
"""

import copy
import gc
import mmap
import os
import select
import signal
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from samebits.arithmetic import machine
from samebits.config import Table
from samebits.data import Feed
from samebits.data.dataset import Batch
from samebits.data.feed import Signalled
from samebits.errors import SamebitsError, Unavailable
from samebits.job import Job
from samebits.job.definition import MakeRows
from samebits.layout.layout import Layout
from samebits.spec import Spec
from samebits.system import processes
from samebits.system.loop import Loop
from samebits.system.signal_relay import CREDENTIALS
from samebits.system.signals import STOP_SIGNALS, handled
from samebits.training.host_memory import HostMemory
from samebits.transport.pipes import Pipe

_POLL_SECONDS = 1.0
_CALLBACK_WATCHDOGS = 3  # for which a rank waits for callbacks, before the watchdog begins to count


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


class _Request(NamedTuple):
    step: int
    turn: int  # the working copy that the step reads
    process: int


class FeedInterrupted(BaseException):
    """Raised inside a call of the function, once nobody wants its rows."""


@dataclass(frozen=True)
class _Served:
    """Stands for a job's `feeder` in the processes that only have the feed server's address."""

    address: str
    process: int
    call_flag: int  # that process's descriptor of a file, with the id of the rank that it serves
    watchdog: float

    def caller(self) -> int | None:
        """The process that the function works for: 0 between calls, and None if it is paused."""
        folder = Path(f"/proc/{self.process}")
        with suppress(OSError):
            if folder.joinpath("stat").read_bytes().rpartition(b") ")[2][:1] not in b"Tt":
                return int.from_bytes(folder.joinpath(f"fd/{self.call_flag}").read_bytes())
        return None

    def __call__(self, *_: object) -> MakeRows:
        raise SamebitsError("Only the feed server can call the feed's function.")


@contextmanager
def feed_server(job: Job, watchdog: float) -> Iterator[tuple[Job, "FeedServer | None"]]:
    """`job` as its ranks get it, with an address in place of a feed's function, and the server."""
    if not (job.feeder and isinstance(job.data, Feed)):
        yield job, None
        return
    served = copy.copy(job)
    address = f"\0samebits-feed-{os.urandom(16).hex()}"
    served.data = job.data.example_only()
    with closing(FeedServer(job, address, watchdog)) as server:
        served.feeder = _Served(address, os.getpid(), server.call_flag, watchdog)
        try:
            yield served, server
        except SystemExit:
            if server.why_it_left is None:
                raise
            raise Unavailable(f"{server.why_it_left} Run the script again.") from None


def rows_maker(
    job: Job, layout: Layout, memory: HostMemory, rank: int, note_move: Callable[[], None]
) -> MakeRows | None:
    """Only the first rank of a host with all weights gets one. `note_move` is the watchdog's."""
    host = memory.host
    is_first = layout.holds_whole_model(host) and rank == layout.ranks_on(host).start
    if is_first and isinstance(job.feeder, _Served):
        return _FeedClient(job.feeder, job, memory, note_move)
    return None


class _FeedClient:
    def __init__(
        self, served: _Served, job: Job, memory: HostMemory, note_move: Callable[[], None]
    ) -> None:
        self._note_move = note_move
        self._excused = 0.0  # seconds of this request
        self._served, self._job, self._memory = served, job, memory
        self._pipe: Pipe | None = None
        self._answers: list[Batch | SamebitsError] = []
        self._closed = threading.Event()

    def __call__(self, step: int) -> Batch:
        self._excused = 0.0
        self._pipe = self._pipe or self._connect()
        self._pipe.send(_Request(step, self._memory.turn_of(step), os.getpid()))
        self._loop.run(lambda: self._answers or self._closed.is_set())
        # Ranks block stop signals, so one that went to the whole job is still pending here. The
        # server misses it outside the main thread, or if the function has set its own handler.
        is_signalled = signal.sigpending() & {signal.SIGINT, signal.SIGTERM}
        if not self._answers or is_signalled:
            raise Signalled
        if isinstance(answer := self._answers.pop(), SamebitsError):
            raise answer
        return answer

    def _excuse_waits(self) -> None:
        """Time in callbacks, or in a lost rank's call, is not the function's."""
        caller, watchdog = self._served.caller(), self._served.watchdog
        patience = {0: _CALLBACK_WATCHDOGS * watchdog, None: 0.0, os.getpid(): 0.0}
        if self._excused < patience.get(caller, watchdog):
            self._excused += _POLL_SECONDS
            self._note_move()
        self._loop.later(_POLL_SECONDS, self._excuse_waits)

    def _connect(self) -> Pipe:
        job, memory = self._job, self._memory
        server = socket.socket(socket.AF_UNIX)
        server.connect(self._served.address)
        with suppress(ConnectionError):  # The server has stopped, which the pipe shows too.
            socket.send_fds(server, [b"\n"], [memory.weights_file], socket.MSG_NOSIGNAL)
        self._loop = Loop()
        self._excuse_waits()
        pipe = Pipe(self._loop, server, self._answers.append, self._closed.set)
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


class _HostsFeed:
    """Calls the function on the weights of one host, which are `mapped`."""

    def __init__(self, job: Job, greeting: _Greeting, mapped: mmap.mmap) -> None:
        copies = [
            {name: np.ndarray(buffer=mapped, **place._asdict()) for name, place in places.items()}
            for places in greeting.copies
        ]
        job = job.with_spec(greeting.spec)
        job.sources = greeting.sources
        assert job.feeder
        with machine.using(1, greeting.instruction_set):
            self._make = job.feeder(job, lambda step: copies[self._turn])
        self._turn: int = 0

    def __call__(self, request: _Request) -> Batch:
        self._turn = request.turn
        return self._make(request.step)


class FeedServer:
    """Answers the ranks of this machine, until a stop signal comes.

    That signal may have killed a reward's checker or pool, so no later call can be trusted. The
    server then hangs up, and the ranks save the step before.
    """

    def __init__(self, job: Job, address: str, watchdog: float) -> None:
        self._job, self._watchdog = job, watchdog
        self._listener = socket.socket(socket.AF_UNIX)
        self._listener.bind(address)
        self._listener.listen()
        self._ranks: set[socket.socket] = set()
        self._weights: dict[socket.socket, mmap.mmap] = {}
        self._feeds: dict[socket.socket, _HostsFeed] = {}
        self._is_calling = self._is_stopped = False
        self.call_flag = processes.memory_file()
        self._failure: SamebitsError | None = None
        self._failed_step = 0
        self.why_it_left: str | None = None

    def serve_in(self, loop: Loop) -> None:
        loop.watch(self._listener, lambda _: self._accept(loop))

    def on_signal(self) -> None:
        self._is_stopped = True
        for rank in list(self._ranks):
            with suppress(OSError):  # It is being closed.
                rank.shutdown(socket.SHUT_RDWR)
        if self._is_calling:
            raise FeedInterrupted

    def close(self) -> None:
        self._listener.close()
        os.close(self.call_flag)
        for rank in list(self._ranks):
            self._forget(rank)

    def _accept(self, loop: Loop) -> None:
        rank = self._listener.accept()[0]
        peer = rank.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, CREDENTIALS.size)
        self._ranks.add(rank)
        if self._is_stopped or CREDENTIALS.unpack(peer)[1] != os.geteuid():
            self._forget(rank)
        else:
            loop.watch(rank, lambda _: self._take_weights(loop, rank))

    def _take_weights(self, loop: Loop, rank: socket.socket) -> None:
        loop.unwatch(rank)
        if not (descriptors := socket.recv_fds(rank, 1, 1)[1]):
            self._forget(rank)
            return
        with open(descriptors[0], "rb") as weights:
            self._weights[rank] = mmap.mmap(weights.fileno(), 0)
        pipe: Pipe = Pipe(
            loop, rank, lambda said: self._hear(rank, pipe, said), partial(self._forget, rank)
        )

    def _forget(self, rank: socket.socket) -> None:
        self._ranks.discard(rank)
        rank.close()
        self._weights.pop(rank, None)
        if self._feeds.pop(rank, None):
            gc.collect()  # The model is in a cycle, and keeps the weights mapped.

    def _hear(self, rank: socket.socket, pipe: Pipe, said: _Greeting | _Request) -> None:
        if isinstance(said, _Greeting):
            self._feeds[rank] = _HostsFeed(self._job, said, self._weights.pop(rank))
            return
        if self._failure and said.step > self._failed_step and _is_main_thread():
            self._leave(f"The feed's function failed on this host in step {self._failed_step}.")
            return
        if self._failure:  # That call may have left a checker's answer unread.
            pipe.send(self._failure)
            return
        os.pwrite(self.call_flag, said.process.to_bytes(4), 0)
        try:
            with self._watched(rank, said.step):
                rows = self._call(rank, said)
        except FeedInterrupted:
            self._is_calling = False
        except Exception as error:
            self._failed_step = said.step
            self._failure = processes.portable(error, "The feed")
            pipe.send(self._failure)
        else:
            pipe.send(rows)
        os.ftruncate(self.call_flag, 0)

    def _leave(self, reason: str) -> None:
        self.why_it_left, self._is_stopped = reason, True
        os.kill(os.getpid(), signal.SIGTERM)

    def _call(self, rank: socket.socket, request: _Request) -> Batch:
        # The function's child processes inherit this mask.
        mask = signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
        try:
            self._is_calling = True
            if _has_hung_up(rank):
                raise FeedInterrupted
            return self._feeds[rank](request)
        finally:
            self._is_calling = False
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    @contextmanager
    def _watched(self, rank: socket.socket, step: int) -> Iterator[None]:
        """Stops this host as SIGTERM does, if the call outlasts both the watchdog and its rank.

        An interrupted call may leave a checker's answer unread, so no other may follow it. After a
        stop it is interrupted again and again, since its clean-up may wait for a dead worker.
        """
        if not _is_main_thread():
            yield
            return
        done, caller = threading.Event(), threading.get_ident()

        def watch() -> None:
            waited = 0.0  # in ticks, which don't pass while this process is paused
            while not done.wait(_POLL_SECONDS):
                waited += _POLL_SECONDS
                if self._is_stopped:
                    if not done.wait(_POLL_SECONDS):
                        signal.pthread_kill(caller, signal.SIGRTMIN)
                elif waited > self._watchdog and _has_hung_up(rank):
                    self._leave(
                        f"The feed's function took over {self._watchdog:g} s for step {step}, and "
                        "was interrupted. If it needs longer, raise cluster.watchdog."
                    )

        watcher = threading.Thread(target=watch, daemon=True)
        with handled({signal.Signals.SIGRTMIN: self.on_signal}):
            watcher.start()
            try:
                yield
            finally:
                done.set()
                watcher.join()


def _has_hung_up(sock: socket.socket) -> bool:
    poll = select.poll()
    poll.register(sock, select.POLLHUP)
    return bool(poll.poll(0))


def _is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()
