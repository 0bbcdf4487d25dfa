"""A rank's own time in a step, without its waits for other replicas."""

from collections.abc import Iterator
from contextlib import contextmanager
from time import perf_counter


class Stopwatch:
    def __init__(self) -> None:
        self.restart()

    def restart(self) -> None:
        self._started = perf_counter()

    def seconds(self) -> float:
        return perf_counter() - self._started

    @contextmanager
    def paused(self) -> Iterator[None]:
        began = perf_counter()
        yield
        self._started += perf_counter() - began
