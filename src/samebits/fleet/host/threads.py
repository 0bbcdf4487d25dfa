"""Threads whose results come back to the loop."""

from collections.abc import Callable
from typing import TypeVar

from samebits.fleet.host.workers import Pool
from samebits.system.loop import Loop

Result = TypeVar("Result")


class Threads:
    def __init__(self, loop: Loop, name: str, limit: int) -> None:
        self._loop, self._pool = loop, Pool(name, limit)

    def run(
        self, work: Callable[[], Result], then: Callable[[Result], None] = lambda _: None
    ) -> None:
        """The loop raises any error of `work`."""
        future = self._pool.submit(work)
        future.add_done_callback(lambda done: self._loop.soon(lambda: then(done.result())))
