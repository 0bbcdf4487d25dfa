"""A small event loop: sockets, timers, signals, and calls from other threads.

asyncio would do the same, but its transports copy what they can't send at once, and can't be
written to from the thread that computes.
"""

import heapq
import itertools
import os
import select
import signal
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from contextvars import ContextVar

Callback = Callable[[], None]

_LAST_JOB = ContextVar[int | None]("the process that ends with its job", default=None)


@contextmanager
def last_job() -> Iterator[None]:
    """For a job that this process ends with: signals that a loop has handled stay ignored after it.
    Otherwise a late one would replace the exit code, which schedulers read."""
    token = _LAST_JOB.set(os.getpid())
    try:
        yield
    finally:
        _LAST_JOB.reset(token)


class Loop:
    """Runs callbacks one at a time. Other threads may call `soon`, `throw` and `want_writes`."""

    def __init__(self) -> None:
        self._poll = select.epoll()
        self._watchers: dict[int, Callable[[int], None]] = {}
        self._timers: list[tuple[float, int, Callback]] = []
        self._order = itertools.count()
        self._calls: deque[Callback] = deque()
        self._bell, self._button = socket.socketpair()
        self._button.setblocking(False)
        self.watch(self._bell, self._answer_bell)

    def watch(self, sock: socket.socket, ready: Callable[[int], None]) -> None:
        """Call `ready` with the epoll events whenever `sock` can be read."""
        sock.setblocking(False)
        self._watchers[sock.fileno()] = ready
        self._poll.register(sock, select.EPOLLIN)

    def want_writes(self, sock: socket.socket, wanted: bool) -> None:
        self._poll.modify(sock, select.EPOLLIN | (select.EPOLLOUT if wanted else 0))

    def unwatch(self, sock: socket.socket) -> None:
        if self._watchers.pop(sock.fileno(), None):
            self._poll.unregister(sock)

    def later(self, seconds: float, callback: Callback) -> None:
        heapq.heappush(self._timers, (time.monotonic() + seconds, next(self._order), callback))

    def soon(self, callback: Callback) -> None:
        self._calls.append(callback)
        with suppress(OSError):  # the bell is ringing already, or the loop has ended
            self._button.send(b"\0")

    def throw(self, error: BaseException, seconds: float = 0.0) -> None:
        """Have `run` raise `error`, after `seconds`."""

        def raise_it() -> None:
            raise error

        self.soon(lambda: self.later(seconds, raise_it))

    def run(self, until: Callable[[], object] = bool) -> None:
        """Run until `until()` is true: by default, for ever."""
        while not until():
            wait = max(self._timers[0][0] - time.monotonic(), 0) if self._timers else None
            # What has arrived goes before timers, so that a late process blames nobody else.
            now = time.monotonic()
            events = self._poll.poll(wait if wait is None else min(wait, 3600))
            for ready, mask in [(self._watchers.get(fd), mask) for fd, mask in events]:
                if ready:
                    ready(mask)
            while self._timers and self._timers[0][0] <= now:
                heapq.heappop(self._timers)[2]()

    @contextmanager
    def signals(self, handlers: Mapping[signal.Signals, Callback]) -> Iterator[None]:
        """Run each handler in the loop when its signal comes. Only the main thread gets signals."""
        if threading.current_thread() is not threading.main_thread():
            yield
            return
        before = {
            number: signal.signal(number, lambda n, _: self.soon(handlers[signal.Signals(n)]))
            for number in handlers
        }
        bell = signal.set_wakeup_fd(self._button.fileno(), warn_on_full_buffer=False)
        mask = signal.pthread_sigmask(signal.SIG_UNBLOCK, handlers)
        try:
            yield
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
            signal.set_wakeup_fd(bell)
            for number, handler in before.items():
                usual = signal.SIG_DFL if handler is None else handler
                signal.signal(number, signal.SIG_IGN if _LAST_JOB.get() == os.getpid() else usual)

    def close(self) -> None:
        self._poll.close()
        self._bell.close()
        self._button.close()

    def _answer_bell(self, _: int) -> None:
        self._bell.recv(4096)
        for _ in range(len(self._calls)):
            self._calls.popleft()()
