"""Text for a reader who may be slow or gone, and who must never hold up the work."""

import io
import os
import sys
import threading
import time
from collections import deque
from contextlib import suppress
from typing import TextIO

_MOST_WAITING = 20_000  # writes
_CHUNK = 4096  # a pipe takes this much at once or not at all, so lines stay whole
_PATIENCE_SECONDS = 3.0
_PAUSE_SECONDS = 0.01


class Output(io.TextIOBase):
    """Writes to a standard stream, and never blocks or fails.

    Text that the stream refuses is lost, and so is the oldest when too much is waiting. Closing
    waits for the rest only as long as the reader keeps reading.
    """

    def __init__(self, stream: TextIO) -> None:
        self._stream = stream
        # Python's own buffer would keep refused text and a lock, and both spoil the exit code.
        self._file = getattr(stream.buffer, "raw", stream.buffer)
        self._waiting: deque[str] = deque(maxlen=_MOST_WAITING)
        self._wake = threading.Event()
        self._thread: threading.Thread | None = None
        self._moved = 0.0
        self._overflowed = False

    @property
    def encoding(self) -> str:  # type: ignore[override]
        return self._stream.encoding

    def isatty(self) -> bool:
        return self._stream.isatty()

    def write(self, text: str) -> int:
        self._overflowed |= len(self._waiting) == _MOST_WAITING
        self._waiting.append(text)
        self._wake.set()
        if self._thread is None:  # Not before, since a process with threads can't fork its agents.
            self._thread = threading.Thread(target=self._drain, daemon=True)
            self._thread.start()
        return len(text)

    def close(self) -> None:
        if self.closed:
            return
        super().close()
        self._wake.set()
        self._moved = time.monotonic()
        while self._thread and self._thread.is_alive():
            if time.monotonic() > self._moved + _PATIENCE_SECONDS:
                return
            self._thread.join(_PAUSE_SECONDS)

    def _drain(self) -> None:
        last = False
        while not last:
            self._wake.wait()
            self._wake.clear()
            last = self.closed
            while self._waiting:
                if self._overflowed:
                    self._overflowed = False
                    self._send(
                        "Some lines are left out here, because they were not read in time.\n"
                    )
                self._send(self._waiting.popleft())

    def _send(self, text: str) -> None:
        data = text.encode(self._stream.encoding, "replace")
        with suppress(OSError, ValueError):
            while data:
                if sent := self._file.write(data[:_CHUNK]):
                    data, self._moved = data[sent:], time.monotonic()
                else:  # Another program made the stream non-blocking.
                    time.sleep(_PAUSE_SECONDS)


def replace_closed_streams() -> None:
    """Opens /dev/null in place of any standard stream that is closed.

    Otherwise the next file or socket would take a closed stream's number, and get its text.
    """
    while (fd := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(fd, True)
        name = ("stdin", "stdout", "stderr")[fd]
        setattr(sys, name, open(fd, "w" if fd else "r", closefd=False))  # noqa: SIM115
    os.close(fd)


def discard_unwritten() -> None:
    """Drop what a standard stream refused, or Python would try again at its exit, and fail."""
    for stream in (sys.stdout, sys.stderr):
        try:
            stream.flush()
        except OSError:
            with open(os.devnull, "w") as nowhere:
                os.dup2(nowhere.fileno(), stream.fileno())
