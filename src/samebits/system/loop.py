"""A small event loop: sockets, timers, signals, and calls from other threads.

asyncio would do the same, but its transports copy what they can't send at once, and can't be
written to from the thread that computes.
"""

import heapq
import itertools
import select
import signal
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from samebits.system.signals import Handlers, handled

Callback = Callable[[], None]


class Loop:
    """Runs callbacks one at a time. Other threads may call `soon`, `throw` and `want_writes`."""

    def __init__(self) -> None:
        self._poll = select.epoll()
        self._watchers: dict[int, Callable[[int], None]] = {}
        self._timers: list[tuple[float, int, Callback]] = []
        self._order = itertools.count()
        self._calls: deque[Callback] = deque()
        self._is_asleep = False  # or about to be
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
        if self._is_asleep:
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
            self._is_asleep = True  # before the look at the calls, so that no new one is missed
            events = self._poll.poll(0 if self._calls else wait and min(wait, 3600))
            self._is_asleep = False
            for ready, mask in [(self._watchers.get(fd), mask) for fd, mask in events]:
                if ready:
                    ready(mask)
            for _ in range(len(self._calls)):
                self._calls.popleft()()
            while self._timers and self._timers[0][0] <= now:
                heapq.heappop(self._timers)[2]()

    @contextmanager
    def signals(self, handlers: Handlers) -> Iterator[None]:
        """Run each handler in the loop when its signal comes."""
        if threading.current_thread() is not threading.main_thread():
            yield
            return
        handlers = {number: partial(self.soon, each) for number, each in handlers.items()}
        bell = signal.set_wakeup_fd(self._button.fileno(), warn_on_full_buffer=False)
        try:
            with handled(handlers):
                yield
        finally:
            signal.set_wakeup_fd(bell)

    def close(self) -> None:
        self._poll.close()
        self._bell.close()
        self._button.close()

    def _answer_bell(self, _: int) -> None:
        self._bell.recv(4096)
