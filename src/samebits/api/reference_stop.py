"""How a signal or a callback stops the reference trainer, even in the midst of a feed's call."""

import signal
import time
from collections.abc import Callable

from samebits.data.dataset import Batch
from samebits.data.feed import FeedCalls, FeedInterrupted, Signalled
from samebits.errors import SamebitsError
from samebits.system.interruption import call_until
from samebits.system.signals import ECHO_SECONDS


class StopRequest:
    """A request to save and stop, and the signal that made it, if one did."""

    def __init__(self) -> None:
        self.asked = False
        self.signal: int | None = None
        self._since = 0.0
        self._is_calling = self._is_urgent = False

    def ask(self, number: int | None = None) -> None:
        if number == self.signal == signal.SIGINT and time.monotonic() > self._since + ECHO_SECONDS:
            raise KeyboardInterrupt
        self.asked = True
        if number and not self.signal:
            self.signal, self._since = number, time.monotonic()
        self._is_urgent |= number not in (None, signal.SIGINT)
        if self._is_calling and self._is_urgent:
            raise FeedCalls.interruption()

    def call_feed(self, function: Callable[[], Batch]) -> Batch:
        """No rows count after a signal. Ctrl-C lets the call end, so a notebook can train again."""

        def call() -> Batch:
            try:
                self._is_calling = True
                return function()
            finally:
                self._is_calling = False

        try:
            if not self.signal:
                rows = call_until(lambda: self._is_urgent, FeedCalls.interruption, call)
                if not self.signal:
                    return rows
        except (FeedInterrupted, SamebitsError):
            if not self.signal:
                raise
        raise Signalled
