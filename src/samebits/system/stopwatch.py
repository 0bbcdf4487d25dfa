"""A rank's own time in a step, without its waits for other replicas."""

from collections.abc import Iterator
from contextlib import contextmanager
from time import perf_counter

from samebits.system.timeline import Timeline


class Stopwatch:
    def __init__(self, timeline: Timeline | None = None) -> None:
        self._timeline = timeline or Timeline()
        self.restart()

    def restart(self) -> None:
        self._started = perf_counter()

    def seconds(self) -> float:
        return perf_counter() - self._started

    @contextmanager
    def paused(self, name: str) -> Iterator[None]:
        began = perf_counter()
        with self._timeline.span(name):
            yield
        self._started += perf_counter() - began
