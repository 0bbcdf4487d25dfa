"""Ends a call of the user's code that hangs in the script's own thread."""

import signal
import threading
from collections.abc import Callable
from typing import TypeVar

from samebits.system.signals import handled

Result = TypeVar("Result")

TICK_SECONDS = 1.0


def call_until(
    is_given_up: Callable[[], object],
    interruption: Callable[[], BaseException],
    function: Callable[[], Result],
) -> Result:
    """Calls `function`, and raises an `interruption()` inside it while it `is_given_up()`.

    Another thread asks that at each tick, and no tick passes while the process is paused. The
    interruption comes again and again, since a clean-up may hang too. Python can interrupt only
    the main thread, and no compiled code.
    """
    if threading.current_thread() is not threading.main_thread():
        return function()
    is_running, done, caller = True, threading.Event(), threading.get_ident()

    def interrupt() -> None:
        if is_running:
            raise interruption()

    def watch() -> None:
        while not done.wait(TICK_SECONDS):
            if is_given_up() and not done.wait(TICK_SECONDS):
                signal.pthread_kill(caller, signal.SIGRTMIN)

    watcher = threading.Thread(target=watch, daemon=True)
    with handled({signal.Signals.SIGRTMIN: interrupt}):
        watcher.start()
        try:
            try:
                return function()
            finally:  # An interruption can still strike here, but not in the outer block.
                is_running = False
        finally:
            done.set()
            watcher.join()
