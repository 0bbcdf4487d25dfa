"""The private pipes between a process and its children.

A pipe is an unnamed socket pair that only a process and its own child hold. Nothing that is
pickled travels further than from a parent to its child or back.
"""

import os
import pickle
import signal
import socket
import sys
import threading
import time
from collections.abc import Callable
from contextlib import closing, nullcontext
from functools import partial
from typing import Any, TypeVar

import cloudpickle

from samebits.errors import Refused, SamebitsError, Unavailable
from samebits.system.loop import Callback, Loop
from samebits.system.processes import (
    Guard,
    Tell,
    ask_to_stop,
    portable,
    signals_passed_on,
    spawn,
)
from samebits.system.signals import STOP_SIGNALS, stop_signals_blocked
from samebits.transport.frames import Header, Tag
from samebits.transport.link import Link, views

Result = TypeVar("Result")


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


def run_clean(
    function: Callable[[Tell], Result],
    on_message: Tell,
    *,
    pass_signals: bool = False,
    on_signal: Callable[[int], None] = lambda _: None,
    on_loop: Callable[[Loop], None] = lambda _: None,
    here: Callable[[Tell], Result] | None = None,
) -> Result:
    """Call `function(on_message)` in a process that may fork: this one, or a new interpreter.

    With `pass_signals`, a new one gets our stop signals, and SIGTERM if `on_message` raises.
    `on_signal` gets each that is passed on, since it may have ended already, and `on_loop` the
    loop in which this process waits. If none is needed, `here` is called in `function`'s place.
    """
    if _may_fork():
        return (here or function)(on_message)
    ends: list[tuple[str, Any]] = []
    guard = Guard(on_message, lambda: ask_to_stop([child]))

    def receive(message: tuple[str, Any]) -> None:
        if message[0] == "message":
            (guard if pass_signals else on_message)(message[1])
        else:
            ends.append(message)

    handlers = {number: partial(on_signal, number) for number in STOP_SIGNALS if pass_signals}
    with closing(Loop()) as loop, stop_signals_blocked() if pass_signals else nullcontext():
        child = spawn("samebits", partial(_call_for_parent, function), on_error=_refuse_job)
        try:
            Pipe(loop, child.sock, receive, lambda: ends.append(("closed", None)))
            on_loop(loop)
            with signals_passed_on([child], handlers):
                loop.run(lambda: ends)
        finally:
            how = child.end()
            child.sock.close()
    kind, value = ends[0]
    if kind == "closed":
        ended = Unavailable if child.code == -signal.SIGKILL else SamebitsError
        raise ended(f"The process that starts the ranks {how}.")
    if kind == "error":
        raise value
    guard.reraise()
    result: Result = value
    return result


def _may_fork() -> bool:
    """A fork copies no threads, which leaves the locks and pools of their libraries broken."""
    if threading.active_count() > 1 or {"torch", "obstore"} & set(sys.modules):
        return False
    if len(os.listdir("/proc/self/task")) > 1:
        time.sleep(0.005)  # a thread that was just joined may still be listed
    return len(os.listdir("/proc/self/task")) == 1


def _refuse_job(error: Exception, sock: socket.socket) -> None:
    def refuse(_: Tell) -> None:
        if isinstance(error, SamebitsError | OSError | MemoryError):
            raise error
        raise Refused(
            "The job can't be handed to its processes, which fail to unpickle it. They must be "
            f"able to import its modules.\n{portable(error)}"
        )

    _call_for_parent(refuse, sock)


def _call_for_parent(function: Callable[[Tell], object], sock: socket.socket) -> None:
    pipe = Pipe(Loop(), sock)

    def send(kind: str, value: object) -> None:
        pipe.send((kind, value))
        pipe.flush()

    try:
        send("result", function(partial(send, "message")))
    except Exception as error:
        send("error", portable(error))
