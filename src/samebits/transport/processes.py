"""Child processes that die with their parent, and the private pipes between them.

A pipe is an unnamed socket pair that only a process and its own child hold. It is the only place
where samebits uses pickle.
"""

import ctypes
import gc
import os
import pickle
import resource
import signal
import socket
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from typing import Any, NoReturn, TypeVar

import cloudpickle

from samebits.errors import Refused, SamebitsError, Unavailable
from samebits.transport.frames import Header, Tag
from samebits.transport.link import Link, views
from samebits.transport.loop import Callback, Loop

Result = TypeVar("Result")
Tell = Callable[[Any], None]

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
ONE_THREAD = dict.fromkeys(["OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"], "1")
_SET_DEATH_SIGNAL, _SET_NAME = 1, 15  # PR_SET_PDEATHSIG and PR_SET_NAME in linux/prctl.h
_BOOT = (
    "import sys; sys.path[:] = sys.argv[3:]; from samebits.transport.processes import serve; "
    "serve(int(sys.argv[1]), int(sys.argv[2]))"
)


class Pipe:
    """Objects to and from a parent or a child. `send` never blocks, and is for any thread."""

    limit = sys.maxsize

    def __init__(
        self,
        loop: Loop,
        sock: socket.socket,
        on_message: Tell = lambda _: None,
        on_close: Callback = lambda: None,
    ) -> None:
        self._loop, self._on_message, self._on_close = loop, on_message, on_close
        self._link = Link(loop, self)
        self._link.adopt(sock)

    def send(self, message: object) -> None:
        self._link.send(Tag(), views([cloudpickle.dumps(message)]))

    def flush(self) -> None:
        """Run the loop until all that was sent has left."""
        self._loop.run(lambda: self._link.idle)

    def close(self) -> None:
        self._link.close()

    def frame(self, link: Link, header: Header) -> tuple[list[memoryview], Callback]:
        data = bytearray(header.size)
        return views([data]), lambda: self._on_message(pickle.loads(data))

    def closed(self, link: Link, reason: str) -> None:
        self._on_close()


class Child:
    """A process that we started, and our end of its pipe."""

    def __init__(self, pid: int, sock: socket.socket) -> None:
        self.pid, self.sock = pid, sock
        self.code: int | None = None  # once it has ended; minus the signal, if one ended it

    def signal(self, number: int) -> None:
        if self.code is None:  # after that, the number may be another process's
            with suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def end(self) -> str:
        """Kill it if it still runs, wait for it, and say how it ended."""
        if self.code is None:
            self.signal(signal.SIGKILL)
            self.code = -signal.SIGKILL
            with suppress(ChildProcessError):  # the caller's program ignores SIGCHLD
                self.code = os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1])
        if self.code >= 0:
            return f"exited with code {self.code}"
        names = {number.value: number.name for number in signal.Signals}
        return f"was killed by {names.get(-self.code, f'signal {-self.code}')}"


def end_all(children: list[Child]) -> None:
    """Kill them all before waiting for any, so that they free their memory side by side."""
    for child in children:
        child.signal(signal.SIGKILL)
    for child in children:
        child.end()


def fork(name: str, main: Callable[[socket.socket], object]) -> Child:
    """Run `main` in a child, with its end of the pipe. `name` is what `ps` and `top` show.

    The child starts with SIGINT and SIGTERM blocked. Terminals and schedulers send them to every
    process of a job, and they are meant for the one that knows how to stop it well.
    """
    parent = os.getpid()
    ours, theirs = socket.socketpair()
    _flush_output()
    with theirs, _stop_signals_blocked():
        try:
            pid = os.fork()
        except OSError as error:
            raise Refused(
                f"Can't start {name}: {error.strerror}. Use fewer ranks, or raise `ulimit -u`."
            ) from None
        if pid == 0:
            ours.close()
            _be_child(name, parent, lambda: main(theirs))
    return Child(pid, ours)


def run_clean(
    function: Callable[[Tell], Result], on_message: Tell, *, pass_signals: bool = False
) -> Result:
    """Call `function(on_message)` in a process that may fork: this one, or a new interpreter.

    A fork copies no threads, so it would leave the locks and pools of a library like PyTorch or
    obstore broken in the child.
    """
    if len(os.listdir("/proc/self/task")) == 1 and not {"torch", "obstore"} & set(sys.modules):
        return function(on_message)
    try:
        work = cloudpickle.dumps(function)
    except (pickle.PicklingError, TypeError) as error:
        raise Refused(
            f"The job can't be handed to its processes: {error}. "
            "A dataset should open its files and connections when it is first read."
        ) from None
    ends: list[tuple[str, Any]] = []

    def receive(message: tuple[str, Any]) -> None:
        if message[0] == "message":
            on_message(message[1])
        else:
            ends.append(message)

    def pass_on(number: int) -> None:
        child.signal(number)
        child.signal(signal.SIGCONT)

    handlers = {number: partial(pass_on, number) for number in STOP_SIGNALS if pass_signals}
    with closing(Loop()) as loop, loop.signals(handlers):
        child = _spawn()
        pipe = Pipe(loop, child.sock, receive, lambda: ends.append(("closed", None)))
        try:
            pipe.send(work)
            loop.run(lambda: ends)
        finally:
            how = child.end()
            pipe.close()
    kind, value = ends[0]
    if kind == "closed":
        raise Unavailable(f"The process that started the ranks {how}.")
    if kind == "error":
        raise value
    result: Result = value
    return result


def serve(fd: int, parent: int) -> NoReturn:
    """The new interpreter's side of `run_clean`."""

    def main() -> None:
        loop, inbox = Loop(), list[bytes]()
        pipe = Pipe(loop, socket.socket(fileno=fd), inbox.append)
        loop.run(lambda: inbox)

        def send(kind: str, value: object) -> None:
            pipe.send((kind, value))
            pipe.flush()

        try:
            send("result", pickle.loads(inbox.pop())(partial(send, "message")))
        except Exception as error:
            send("error", portable(error))

    _be_child("samebits", parent, main)


def in_background(work: Callback, on_error: Callable[[BaseException], None]) -> threading.Thread:
    """Start a thread that neither holds up an exit nor fails in silence."""

    def guarded() -> None:
        try:
            work()
        except BaseException as error:
            on_error(error)

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


def portable(error: BaseException, where: str = "") -> SamebitsError:
    """Our own errors as they are. Any other becomes its traceback, which can cross a pipe."""
    if isinstance(error, SamebitsError):
        return error
    text = "".join(traceback.format_exception(error)).rstrip()
    return SamebitsError(f"{where} raised an exception.\n{text}" if where else text)


def raise_file_limit() -> None:
    """The usual limit of 1,024 open files is too few for a rank with 256 peers."""
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


def _spawn() -> Child:
    ours, theirs = socket.socketpair()
    with theirs:
        theirs.set_inheritable(True)
        arguments = [sys.executable, "-c", _BOOT, str(theirs.fileno()), str(os.getpid())]
        arguments += map(str, sys.path)
        environment = {**os.environ, **ONE_THREAD}
        pid = os.posix_spawn(sys.executable, arguments, environment, setsigmask=STOP_SIGNALS)
    return Child(pid, ours)


def _be_child(name: str, parent: int, main: Callable[[], object]) -> NoReturn:
    code = 1
    try:
        prctl = ctypes.CDLL(None).prctl
        prctl(_SET_DEATH_SIGNAL, ctypes.c_ulong(signal.SIGKILL))
        prctl(_SET_NAME, name.encode())
        if os.getppid() == parent:
            gc.freeze()  # or the collector would touch, and so copy, every inherited page
            signal.set_wakeup_fd(-1)
            raise_file_limit()
            main()
            code = 0
    except BaseException:
        traceback.print_exc()
    finally:
        _flush_output()
        os._exit(code)


def _flush_output() -> None:
    for stream in (sys.stdout, sys.stderr):
        with suppress(OSError, ValueError, AttributeError):  # closed, or None
            stream.flush()


@contextmanager
def _stop_signals_blocked() -> Iterator[None]:
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
