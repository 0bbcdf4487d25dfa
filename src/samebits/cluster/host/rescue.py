"""Saves a rank's last step from another thread, while the next one hangs."""

import threading
from collections.abc import Callable


class Rescue:
    """The state after a step stays whole until the next step's update."""

    def __init__(self, save: Callable[[], None]) -> None:
        self._save = save
        self._lock = threading.Lock()
        self._unsaved = 0  # the step whose state the rank has, while its own thread leaves it alone

    def allow(self, step: int) -> None:
        self._unsaved = step

    def forbid(self) -> None:
        """Call it before the state changes, and before the rank's own thread saves."""
        with self._lock:
            self._unsaved = 0

    def run(self, wait_for_order: Callable[[], int]) -> None:
        """A rank that has got on meanwhile saves nothing, and that save is never committed."""
        step = wait_for_order()
        with self._lock:
            if 0 < step == self._unsaved:
                self._save()
