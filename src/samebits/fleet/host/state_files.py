"""What an owner does when its disk has changed a state: it drops the shard's, and rebuilds them."""

import warnings
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import TypeVar

from samebits.fleet.host.memory import Memory
from samebits.fleet.host.state import FileChanged
from samebits.fleet.host.workers import Workers

Result = TypeVar("Result")

# After so many losses of one shard, its host prefers memory, and then it fails.
LOSSES_TO_DISTRUST, MOST_LOSSES = 2, 4


class StateFiles:
    """One shard's. The method `drop` must forget all of its states."""

    def __init__(self, workers: Workers, memory: Memory, drop: Callable[[], None]) -> None:
        self._workers, self._memory = workers, memory
        # A cycle would keep a shard's states after it was handed over, until a full collection.
        self._drop = weakref.WeakMethod(drop)
        self._losses = 0

    def then(
        self,
        future: Future[Result],
        callback: Callable[[Result], None],
        otherwise: Callable[[], None],
    ) -> None:
        """`Workers.then` for work that reads states. If a file fails it, `otherwise` is called."""
        losses, outcome = self._losses, Future[Callable[[], None]]()

        def lost(error: FileChanged) -> None:
            if losses == self._losses:  # Other work may have found the same damage first.
                self._lose(error)
            otherwise()

        def done(ended: Future[Result]) -> None:
            error = ended.exception()
            if isinstance(error, FileChanged):
                # Its traceback would keep the states, whose room the rebuild needs.
                outcome.set_result(partial(lost, error.with_traceback(None)))
            elif error:
                outcome.set_exception(error)
            else:
                outcome.set_result(partial(callback, ended.result()))

        self._workers.then(outcome, lambda call: call())
        future.add_done_callback(done)

    def _lose(self, error: FileChanged) -> None:
        self._losses += 1
        if self._losses >= MOST_LOSSES:
            raise error
        if self._losses >= LOSSES_TO_DISTRUST:
            self._memory.trusts_the_disk = False
        warnings.warn(f"{error} That shard is being rebuilt.", stacklevel=1)
        if drop := self._drop():
            drop()
