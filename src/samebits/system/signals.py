"""The signals that ask a job to stop."""

import os
import signal
import threading
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial
from pathlib import Path
from typing import TypeVar

# Schedulers send these before a time limit, but a program may have its own use for them.
_WARNINGS = (signal.SIGUSR1, signal.SIGUSR2, signal.SIGXCPU)
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, *_WARNINGS)
ECHO_SECONDS = 0.3  # one Ctrl-C can arrive twice: from the terminal, and passed on by a parent
Handlers = Mapping[signal.Signals, Callable[[], None]]
Result = TypeVar("Result")

_LAST_JOB = ContextVar[int | None]("the process that ends with its job", default=None)


@contextmanager
def last_job() -> Iterator[None]:
    """For a job that this process ends with: signals that it has handled stay ignored after it.
    Otherwise a late one would replace the exit code, which schedulers read."""
    token = _LAST_JOB.set(os.getpid())
    try:
        yield
    finally:
        _LAST_JOB.reset(token)


class _Handler:
    def __init__(self, number: int, call: Callable[[], None]) -> None:
        self._call = call
        self.earlier = signal.getsignal(number) or signal.SIG_DFL

    def __call__(self, *_: object) -> None:
        self._call()


class _Forks(threading.local):
    """Gives each fork the program's own handlers, and holds its signals back until it has them.

    With ours, SIGTERM wouldn't end a worker of a user's pool that is in compiled code.
    """

    _mask: set[int | signal.Signals] | None = None

    def before(self) -> None:
        if _with_our_handlers():
            self._mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)

    def in_child(self) -> None:
        while ours := _with_our_handlers():  # They may be nested.
            for number, handler in ours.items():
                signal.signal(number, handler.earlier)
        self.after()

    def after(self) -> None:
        mask, self._mask = self._mask, None
        if mask is not None:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _with_our_handlers() -> dict[signal.Signals, _Handler]:
    handlers = {number: signal.getsignal(number) for number in STOP_SIGNALS}
    return {number: each for number, each in handlers.items() if isinstance(each, _Handler)}


_FORKS = _Forks()
os.register_at_fork(
    before=_FORKS.before, after_in_parent=_FORKS.after, after_in_child=_FORKS.in_child
)


@contextmanager
def handled(handlers: Handlers) -> Iterator[None]:
    """Call each handler as soon as its signal comes. Only the main thread gets signals."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    ours = {number: _Handler(number, handlers[number]) for number in handlers.keys() - left_alone()}
    for number, handler in ours.items():
        signal.signal(number, handler)
    mask = signal.pthread_sigmask(signal.SIG_UNBLOCK, handlers)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        for number, handler in ours.items():
            usual = handler.earlier
            if signal.getsignal(number) is handler:
                signal.signal(number, signal.SIG_IGN if _LAST_JOB.get() == os.getpid() else usual)


def left_alone() -> set[int]:
    """The stop signals for which the program has its own use."""
    ignored, caught = _disposed("SigIgn"), _disposed("SigCgt")
    return ignored & {signal.SIGHUP} | (ignored | caught) & set(_WARNINGS)


def _disposed(how: str) -> set[int]:
    """The signals that are ignored or caught. Python doesn't know of `faulthandler`'s handlers."""
    mask = int(Path("/proc/self/status").read_text().partition(f"{how}:")[2].split()[0], 16)
    return {number for number in STOP_SIGNALS if mask >> (number - 1) & 1}


@contextmanager
def fatal_by_default() -> Iterator[None]:
    """Let SIGTERM and SIGHUP end process 1, as in a container, like any other process.

    The kernel drops every signal that process 1 has no handler for.
    """
    dropped = [
        number
        for number in (signal.SIGTERM, signal.SIGHUP)
        if os.getpid() == 1 and signal.getsignal(number) == signal.SIG_DFL
    ]
    with handled({number: partial(os._exit, 128 + number) for number in dropped}):
        yield


@contextmanager
def stop_signals_blocked() -> Iterator[None]:
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def interruptible(call: Callable[[], Result]) -> Result:
    """`call`, which waits in native code, where the main thread would run no signal's handler."""
    if threading.current_thread() is not threading.main_thread():
        return call()
    result: Future[Result] = Future()

    def run() -> None:
        try:
            result.set_result(call())
        except BaseException as error:
            result.set_exception(error)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    thread.join()
    return result.result()
