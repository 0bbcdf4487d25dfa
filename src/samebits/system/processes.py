"""Child processes that die with their parent."""

import ctypes
import gc
import io
import json
import os
import pickle
import signal
import socket
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import Any, NoReturn

import cloudpickle

from samebits.arithmetic import float_mode
from samebits.errors import Refused, SamebitsError
from samebits.system import machine, signal_relay
from samebits.system.inherited import Inherited
from samebits.system.limits import out_of_files, raise_file_limit
from samebits.system.loop import Callback, Loop
from samebits.system.signals import (
    STOP_SIGNALS,
    Handlers,
    handled,
    left_alone,
    stop_signals_blocked,
)
from samebits.userfiles import outage

Tell = Callable[[Any], None]

MAX_RANKS = 4096  # on one machine
ONE_THREAD = dict.fromkeys(["OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"], "1")
_CLOSE_ON_EXEC = 1  # MFD_CLOEXEC in linux/memfd.h
_BOOT = (
    "import sys; sys.path[:] = sys.argv[5:]; from samebits.system.processes import serve; "
    "serve(sys.argv[1], *map(int, sys.argv[2:5]))"
)


class Child:
    """A process that we started, and our end of its pipe."""

    def __init__(self, pid: int, sock: socket.socket) -> None:
        self.pid, self.sock = pid, sock
        self.code: int | None = None  # once it has ended; minus the signal, if one ended it
        self.stopped = False

    def poll(self) -> bool:
        """Whether it has just ended, stopped or gone on. `code` and `stopped` say which."""
        pid, status = os.waitpid(self.pid, os.WNOHANG | os.WUNTRACED | os.WCONTINUED)
        if pid:
            self.stopped = os.WIFSTOPPED(status)
            if os.WIFEXITED(status) or os.WIFSIGNALED(status):
                self.code = os.waitstatus_to_exitcode(status)
        return bool(pid)

    def signal(self, number: int) -> None:
        if self.code is None:  # after that, the number may be another process's
            with suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def ends_by(self, deadline: float) -> bool:
        """Wait for it to end, until `time.monotonic()` reaches `deadline`."""
        while self.code is None and time.monotonic() < deadline:
            if not self.poll():
                time.sleep(0.002)
        return self.code is not None

    def end(self, patience: float = 0.0) -> str:
        """Kill it if it still runs after `patience` seconds, wait for it, and say how it ended."""
        if not self.ends_by(time.monotonic() + patience):
            self.signal(signal.SIGKILL)
            self.code = -signal.SIGKILL
            with suppress(ChildProcessError):  # the caller's program ignores SIGCHLD
                self.code = os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1])
        assert self.code is not None
        if self.code >= 0:
            return f"exited with code {self.code}"
        names = {number.value: number.name for number in signal.Signals}
        return f"was killed by {names.get(-self.code, f'signal {-self.code}')}"


class ChildMonitor:
    """Tells of a child's death, and of a stop that lasts `timeout`. Call `check` on SIGCHLD.

    The kernel reports stops, so a child that is merely starved of CPU is never suspected. A stop
    is timed in ticks, which don't pass while this process is stopped too. Shorter stops add up,
    less a third of the time between them, and are told of at twice `timeout`.
    """

    TICK = 0.25

    def __init__(
        self, loop: Loop, child: Child, timeout: float, on_end: Callable[[str], None]
    ) -> None:
        """`on_end(how)` is called once, unless the child was ended on purpose."""
        self._loop, self._child, self._timeout, self._on_end = loop, child, timeout, on_end
        self._stops = 0
        self._held = self._last_tick = 0.0

    def check(self) -> None:
        child = self._child
        if child.code is not None or not child.poll():
            return
        self._stops += 1
        if child.code is not None:
            self._on_end(child.end())
        elif child.stopped:
            self._tick(self._stops, 0.0)

    def _tick(self, stop: int, waited: float) -> None:
        if stop != self._stops or self._child.code is not None:
            return
        now = time.monotonic()
        self._held += self.TICK if waited else -min(self._held, (now - self._last_tick) / 3)
        self._last_tick = now
        if waited >= self._timeout:
            self._on_end(f"was stopped for more than {self._timeout:g} s")
        elif self._held >= 2 * self._timeout:
            self._on_end("was stopped again and again")
        else:
            self._loop.later(self.TICK, partial(self._tick, stop, waited + self.TICK))


class Guard:
    """Calls a user's `callback`. If that raises, the job is asked to `stop`, and so to save."""

    def __init__(self, callback: Tell, stop: Callback) -> None:
        self._callback, self._stop = callback, stop
        self._error: BaseException | None = None
        self._mode = float_mode.OwnMode()

    def __call__(self, message: object) -> None:
        if self._error is None:
            try:
                self._mode.call(self._callback, message)
            except BaseException as error:
                self._error = error
                self._stop()

    def reraise(self) -> None:
        if self._error is not None:
            raise self._error


def ask_to_stop(children: Sequence[Child], number: int = signal.SIGTERM) -> None:
    for child in children:
        child.signal(number)
        child.signal(signal.SIGCONT)


@contextmanager
def signals_passed_on(children: Sequence[Child], handlers: Handlers) -> Iterator[None]:
    """Like `handled`, and the `children` get SIGINT as it is, and each other signal as SIGTERM.

    Python runs no handler while a user's callback is in native code, and no other thread if that
    holds the interpreter's lock. So a process of its own passes the signals on.
    """
    if threading.current_thread() is not threading.main_thread() or not handlers:
        yield
        return
    passed_as = {
        number: number if number == signal.SIGINT else signal.SIGTERM
        for number in handlers.keys() - left_alone()
    }
    relay = _start_relay(json.dumps([*passed_as.items()]), json.dumps([x.pid for x in children]))

    def on_signal(number: signal.Signals) -> None:
        if relay.code is None:
            with suppress(ChildProcessError):  # the caller's program ignores SIGCHLD
                relay.poll()
        # An event loop in a callback may have taken the wake-up socket's place.
        signal.set_wakeup_fd(wakeup := signal.set_wakeup_fd(-1), warn_on_full_buffer=False)
        if relay.code is None and wakeup == relay.sock.fileno() and number == signal.SIGINT:
            relay.signal(signal.SIGCONT)  # A second SIGINT would mean to quit at once.
        else:
            ask_to_stop(children, passed_as[number])
        handlers[number]()

    with ExitStack() as stack:
        stack.enter_context(relay.sock)
        stack.callback(relay.end)
        earlier = signal.set_wakeup_fd(relay.sock.fileno(), warn_on_full_buffer=False)
        stack.callback(signal.set_wakeup_fd, earlier)
        stack.enter_context(handled({number: partial(on_signal, number) for number in handlers}))
        yield


def _start_relay(*arguments: str) -> Child:
    ours, theirs = socket.socketpair()
    ours.setblocking(False)
    with theirs:
        theirs.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
        pid = os.posix_spawn(
            sys.executable,
            [sys.executable, "-I", "-S", signal_relay.__file__, *arguments],
            os.environ,
            file_actions=[(os.POSIX_SPAWN_DUP2, theirs.fileno(), 0)],
            setsigmask=STOP_SIGNALS,
        )
    return Child(pid, ours)


def end_all(children: list[Child]) -> None:
    """Kill them all before waiting for any, so that they free their memory side by side."""
    for child in children:
        child.signal(signal.SIGKILL)
    for child in children:
        child.end()


def fork(
    name: str, main: Callable[[socket.socket], object], inherited: Inherited | None = None
) -> Child:
    """Run `main` in a child, with its end of the pipe. `name` is what `ps` and `top` show.

    The child has the standard floating-point mode. Of what is `inherited`, by default all that is
    open now, it shares no connection.

    The child starts with the stop signals blocked. Terminals and schedulers send them to every
    process of a job, and they are meant for the one that knows how to stop it well.
    """
    parent, connections = os.getpid(), inherited or Inherited()

    def run() -> None:
        float_mode.reset()
        connections.drop()
        main(theirs)

    ours, theirs = socket.socketpair()
    _flush_output()
    with theirs, stop_signals_blocked():
        try:
            pid = os.fork()
        except OSError as error:
            raise Refused(
                f"Can't start {name}: {error.strerror}. Use fewer ranks, or raise `ulimit -u`."
            ) from None
        if pid == 0:
            ours.close()
            _be_child(name, parent, run)
    return Child(pid, ours)


def spawn(
    name: str,
    main: Callable[[socket.socket], object],
    keep: Sequence[int] = (),
    on_error: Callable[[Exception, socket.socket], object] | None = None,
) -> Child:
    """Like `fork`, but in a new interpreter, which inherits only the descriptors in `keep`.

    If that can't unpickle `main`, it runs `on_error` instead.
    """
    ours, theirs = socket.socketpair()
    with theirs, open(memory_file(), "w+b") as work:
        try:
            cloudpickle.dump(on_error, work)
            cloudpickle.dump(main, work)
        except (pickle.PicklingError, TypeError, RuntimeError, ValueError) as error:
            ours.close()
            raise Refused(f"The job can't be handed to its processes: {error}.") from None
        work.seek(0)
        fds = [theirs.fileno(), work.fileno()]
        pid = os.posix_spawn(
            sys.executable,
            [sys.executable, "-c", _BOOT, name, *map(str, [os.getpid(), *fds, *sys.path])],
            {**os.environ, **ONE_THREAD},
            file_actions=[(os.POSIX_SPAWN_DUP2, fd, fd) for fd in [*fds, *keep]],
            setsigmask=STOP_SIGNALS,
        )
    return Child(pid, ours)


def serve(name: str, parent: int, pipe: int, work: int) -> NoReturn:
    """The new interpreter's side of `spawn`."""

    def main() -> None:
        with open(work, "rb") as file:
            on_error = pickle.load(file)
            try:
                function = pickle.load(file)
            except Exception as error:  # Unpickling runs the user's code, which may raise anything.
                if on_error is None:
                    raise
                function = partial(on_error, error)
        os.set_inheritable(pipe, False)
        function(socket.socket(fileno=pipe))

    _be_child(name, parent, main)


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
    if refusal := out_of_files(error) or outage(error):
        return refusal
    text = "".join(traceback.format_exception(error)).rstrip()
    return SamebitsError(f"{where} raised an exception.\n{text}" if where else text)


def default_ranks(tp: int | None, threads: int | None, hosts: int = 1) -> int:
    """Whole TP groups that fill this machine's cores, and at least a rank for each host."""
    tp = tp or 1
    return max(machine.core_count() // (threads or 1) // tp, -(-hosts // tp)) * tp


def require_ranks(count: int) -> None:
    """Refuse at once a number of ranks that one machine can't start."""
    if not 1 <= count <= MAX_RANKS:
        raise Refused(f"Can't start {count} ranks: a machine takes from 1 to {MAX_RANKS}.")


def memory_file() -> int:
    """`os.memfd_create`, which a Python built for an old C library lacks, as conda-forge's does."""
    fd: int = ctypes.CDLL(None, use_errno=True).memfd_create(b"samebits", _CLOSE_ON_EXEC)
    if fd < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return fd


def _be_child(name: str, parent: int, main: Callable[[], object]) -> NoReturn:
    code = 1
    try:
        signal_relay.die_with_parent(name)
        if os.getppid() == parent:
            gc.freeze()  # or the collector would touch, and so copy, every inherited page
            signal.set_wakeup_fd(-1)
            raise_file_limit()
            if isinstance(sys.stdout, io.TextIOWrapper):  # most children end by being killed
                sys.stdout.reconfigure(line_buffering=True)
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
