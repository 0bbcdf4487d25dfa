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
        self,
        work: Callable[[], Result],
        then: Callable[[Result], None] = lambda _: None,
        order: int = 0,
    ) -> None:
        """The loop raises any error of `work`. That of the lowest `order` begins first."""
        future = self._pool.submit(work, order)
        future.add_done_callback(lambda done: self._loop.soon(lambda: then(done.result())))
