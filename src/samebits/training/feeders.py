"""How a rank gets rows from a feed's function, which runs in the user's own process.

The thread that called `train` or `join` answers between its events. It maps the working copies of
the rank's host, and shows its agents what it is doing, so that the leader can choose whom to ask.
"""

import copy
import gc
import math
import mmap
import os
import signal
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from samebits.arithmetic import machine
from samebits.data import Feed
from samebits.data.dataset import Batch
from samebits.data.feed import FeedCalls, FeedInterrupted, Signalled
from samebits.errors import SamebitsError, Unavailable
from samebits.job import Job
from samebits.job.definition import MakeRows
from samebits.results.scripts import Script
from samebits.sources import Sources
from samebits.spec import Spec
from samebits.system import processes
from samebits.system.interruption import TICK_SECONDS, call_until
from samebits.system.loop import Loop
from samebits.system.signals import ECHO_SECONDS, STOP_SIGNALS
from samebits.training.host_memory import HostMemory
from samebits.transport.local_sockets import has_hung_up, is_same_user, is_waiting, listen_locally
from samebits.transport.pipes import Pipe

BEAT_SECONDS = 0.25
_POLL_SECONDS = 1.0
_TRIES = 3  # The watchdog ends a job after so many, and a call is interrupted after as long.
_CTRL_C_CALLS, _CTRL_C_SECONDS = 10, 4.0  # for which a first Ctrl-C lets a call go on
_BEAT = struct.Struct("dB")  # when the script was last seen, and its state if that is long ago


class _Place(NamedTuple):
    """Where an array lies in the file of a host's weights."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    offset: int
    strides: tuple[int, ...]


class _Greeting(NamedTuple):
    spec: Spec
    sources: Sources
    instruction_set: str
    copies: list[dict[str, _Place]]


class _Request(NamedTuple):
    step: int
    turn: int  # the working copy that the step reads


@dataclass(frozen=True)
class Served:
    """Stands for a job's `feeder` in the processes that only have the feed server's address."""

    address: bytes
    beat_file: Path
    watchdog: float

    def script(self) -> Script:
        try:
            seen_at, overdue = _BEAT.unpack(self.beat_file.read_bytes())
        except OSError:  # Some systems hide the file. The watchdog then counts callbacks too.
            return Script.READY
        silence = time.monotonic() - seen_at
        if overdue == Script.LONG_CALLBACK and silence > (_TRIES + 1) * self.watchdog:
            return Script.LONG_CALL  # No interruption has ended it, so the watchdog ends the job.
        if overdue == Script.FAILED or silence > self.watchdog:
            return Script(overdue)
        is_in_callback = overdue == Script.LONG_CALLBACK and silence > _POLL_SECONDS
        return Script.CALLBACK if is_in_callback else Script.READY

    def __call__(self, *_: object) -> MakeRows:
        raise SamebitsError("Only the feed server can call the feed's function.")


@contextmanager
def feed_server(job: Job, watchdog: float) -> Iterator[tuple[Job, "FeedServer | None"]]:
    """`job` as its ranks get it, with an address in place of a feed's function, and the server."""
    if not (job.feeder and isinstance(job.data, Feed)):
        yield job, None
        return
    served = copy.copy(job)
    served.data = job.data.example_only()
    with closing(FeedServer(job, watchdog)) as server:
        beat_file = Path(f"/proc/{os.getpid()}/fd/{server.beat_file}")
        served.feeder = Served(server.address, beat_file, watchdog)
        yield served, server


class FeedClient:
    """The rank that asks its host's script for rows. `note_move` is the watchdog's."""

    def __init__(self, job: Job, memory: HostMemory, note_move: Callable[[], None]) -> None:
        self._job, self._memory, self._note_move = job, memory, note_move
        self._pipe: Pipe | None = None
        self._answers: list[Batch | SamebitsError] = []
        self._closed = threading.Event()

    def __call__(self, step: int) -> Batch:
        self._pipe = self._pipe or self._connect()
        self._pipe.send(_Request(step, self._memory.turn_of(step)))
        self._loop.run(lambda: self._answers or self._closed.is_set())
        # Ranks block stop signals, so one that went to the whole job is still pending here. The
        # server misses it outside the main thread, or if the function has set its own handler.
        is_signalled = signal.sigpending() & {signal.SIGINT, signal.SIGTERM}
        if not self._answers or is_signalled:
            raise Signalled
        if isinstance(answer := self._answers.pop(), SamebitsError):
            raise answer
        return answer

    def _hear(self, answer: Batch | SamebitsError | None) -> None:
        if answer is None:  # The call begins, and has the watchdog's whole time.
            self._note_move()
        else:
            self._answers.append(answer)

    def _connect(self) -> Pipe:
        job, memory = self._job, self._memory
        assert isinstance(job.feeder, Served)
        server = socket.socket(socket.AF_UNIX)
        server.connect(job.feeder.address)
        with suppress(ConnectionError):  # The server has stopped, which the pipe shows too.
            socket.send_fds(server, [b"\n"], [memory.weights_file], socket.MSG_NOSIGNAL)
        self._loop = Loop()
        pipe = Pipe(self._loop, server, self._hear, self._closed.set)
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

    def __init__(self, job: Job, watchdog: float) -> None:
        self._job, self._watchdog = job, watchdog
        self._listener = listen_locally()
        self.address: bytes = self._listener.getsockname()
        self._ranks: set[socket.socket] = set()
        self._weights: dict[socket.socket, mmap.mmap] = {}
        self._feeds: dict[socket.socket, _HostsFeed] = {}
        self._is_calling = self._is_stopped = False
        self._stopped_at = self._spared_until = 0.0
        self._longest_call = 0.0
        self.beat_file = processes.memory_file()
        self._failure: SamebitsError | None = None
        self._step = 0  # of the last call
        self._beat(Script.LONG_CALLBACK)

    def serve_in(self, loop: Loop) -> None:
        loop.watch(self._listener, lambda _: self._accept(loop))
        self._keep_beating(loop)

    def on_signal(self, number: int) -> None:
        """After Ctrl-C the process may train again, so its call had better end by itself."""
        now = time.monotonic()
        if number == signal.SIGINT and not self._is_stopped:
            patience = max(_CTRL_C_CALLS * (self._longest_call or math.inf), _CTRL_C_SECONDS)
            self._stopped_at, self._spared_until = now, now + patience
        elif number != signal.SIGINT or now > self._stopped_at + ECHO_SECONDS:
            self._spared_until = 0.0
        self._is_stopped = True
        for rank in list(self._ranks):
            with suppress(OSError):  # It is being closed.
                rank.shutdown(socket.SHUT_RDWR)
        if self._is_calling and self._is_call_given_up:
            raise FeedCalls.interruption()

    def call_back(self, callback: Callable[[Any], None], event: object) -> None:
        """A callback is interrupted once a rank has waited for it as long as a call may take."""
        most, seconds = _TRIES * self._watchdog, count(TICK_SECONDS, TICK_SECONDS)

        def is_given_up() -> bool:
            return any(map(is_waiting, [self._listener, *self._ranks])) and next(seconds) > most

        try:
            call_until(is_given_up, FeedCalls.interruption, partial(callback, event))
        except FeedInterrupted as interruption:
            self.on_signal(signal.SIGTERM)
            raise SamebitsError(
                f"A callback held up the feed's function for over {most:g} s, and was interrupted. "
                "If it needs longer, raise cluster.watchdog."
            ) from interruption

    def close(self) -> None:
        self._listener.close()
        os.close(self.beat_file)
        for rank in list(self._ranks):
            self._forget(rank)

    @property
    def _is_call_given_up(self) -> bool:
        return bool(self._failure) or (self._is_stopped and time.monotonic() > self._spared_until)

    def _beat(self, overdue: Script) -> None:
        state = Script.FAILED if self._failure else overdue
        os.pwrite(self.beat_file, _BEAT.pack(time.monotonic(), state), 0)

    def _keep_beating(self, loop: Loop) -> None:
        self._beat(Script.LONG_CALLBACK)
        loop.later(BEAT_SECONDS, partial(self._keep_beating, loop))

    def _accept(self, loop: Loop) -> None:
        rank = self._listener.accept()[0]
        self._ranks.add(rank)
        if self._is_stopped or not is_same_user(rank):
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
        if not self._failure:
            self._step = said.step
            self._answer(rank, pipe, said)
        if self._failure and said.step > self._step:  # Another host has made the rows between.
            text = f"The feed's function failed on this host in step {self._step}."
            pipe.send(Unavailable(f"{text} Run the script again."))
        elif self._failure:
            pipe.send(self._failure)

    def _answer(self, rank: socket.socket, pipe: Pipe, request: _Request) -> None:
        """A call that fails may have left a checker's answer unread, so it is the last."""
        self._beat(Script.LONG_CALL)
        pipe.send(None)
        began, call = time.monotonic(), partial(self._call, rank, request)
        is_given_up = partial(self._has_run_out, count(TICK_SECONDS, TICK_SECONDS))
        try:
            rows = call_until(is_given_up, FeedCalls.interruption, call)
        except FeedInterrupted:
            self._is_calling = False
        except Exception as error:
            self._failure = self._failure or processes.portable(error, "The feed")
        else:
            self._longest_call = max(self._longest_call, time.monotonic() - began)
            if not self._failure:  # or it has caught its interruption
                pipe.send(rows)
        self._beat(Script.LONG_CALLBACK)

    def _call(self, rank: socket.socket, request: _Request) -> Batch:
        # The function's child processes inherit this mask.
        mask = signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
        try:
            self._is_calling = True
            if has_hung_up(rank):
                raise FeedInterrupted
            return self._feeds[rank](request)
        finally:
            self._is_calling = False
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def _has_run_out(self, seconds: Iterator[float]) -> bool:
        """Whether a stop signal has come, or the call has outlasted all of the job's tries."""
        if next(seconds) > _TRIES * self._watchdog:
            self._failure = SamebitsError(
                f"The feed's function took over {_TRIES * self._watchdog:g} s for step "
                f"{self._step}, and was interrupted. If it needs longer, raise cluster.watchdog."
            )
        return self._is_call_given_up
