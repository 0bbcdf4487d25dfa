"""An owner's threads. Each kind of work has its own, so that none waits behind a slower kind."""

import heapq
import itertools
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar

from samebits.arithmetic import float_mode
from samebits.fleet.host.wrong_sums import WrongSums
from samebits.results.spot_checks import Phase
from samebits.system import machine
from samebits.system.loop import Loop

Result = TypeVar("Result")

# Lower goes first. A rebuilt shard has yet to be summed and updated, so a commit waits for it.
TILE, REBUILD, UPDATE = range(3)
LEAST_STORE_THREADS = 4
MOST_READS = 16


class Pool:
    """Runs up to `limit` pieces of work at once. Its threads call `begin`, and hold up no exit."""

    def __init__(self, name: str, limit: int, begin: Callable[[], None] = lambda: None) -> None:
        self.limit, self._name, self._begin = limit, name, begin
        self._waiting: list[tuple[int, int, Callable[[], Any], Future[Any]]] = []
        self._numbers = itertools.count()
        self._threads = self._unfinished = 0
        self.on_busy: Callable[[bool], None] = lambda is_busy: None  # called with the lock held
        self._is_closed = False
        self._lock = threading.Lock()
        self._has_work, self._is_idle = (threading.Condition(self._lock) for _ in range(2))

    def submit(self, work: Callable[[], Result], order: int = 0) -> Future[Result]:
        future = Future[Result]()
        with self._lock:
            heapq.heappush(self._waiting, (order, next(self._numbers), work, future))
            self._unfinished += 1
            self.on_busy(True)
            if self._threads < min(self.limit, self._unfinished):
                self._threads += 1
                threading.Thread(target=self._serve, name=self._name, daemon=True).start()
            self._has_work.notify()
        return future

    def wait_until_idle(self) -> None:
        with self._lock:
            self._is_idle.wait_for(lambda: not self._unfinished)

    def close(self) -> None:
        """Its threads end once they have no work."""
        with self._lock:
            self._is_closed = True
            self._has_work.notify_all()

    def _serve(self) -> None:
        float_mode.reset()
        self._begin()
        while self._run_next():
            with self._lock:
                self._unfinished -= 1
                if not self._unfinished:
                    self.on_busy(False)
                    self._is_idle.notify_all()

    def _run_next(self) -> bool:
        with self._lock:
            self._has_work.wait_for(lambda: self._waiting or self._is_closed)
            if self._threads > self.limit or not self._waiting:
                self._threads -= 1
                self._has_work.notify()
                return False
            *_, work, future = heapq.heappop(self._waiting)
        try:
            result = work()
            float_mode.require_standard()
        except BaseException as error:
            future.set_exception(error)
        else:
            future.set_result(result)
        return True


class Workers:
    """`moves` grows whenever any of them gets on with a shard.

    Threads that sum or update `enter` that phase, for the spot checks. Hashes check all others.
    """

    def __init__(
        self,
        loop: Loop,
        threads: int,
        fail: Callable[[BaseException], None],
        enter: Callable[[Phase], None] = lambda phase: None,
    ) -> None:
        indices = itertools.cycle(range(threads))

        def begin_updating() -> None:
            # Ranks keep every core busy, so Linux would wake these threads on one another's cores.
            machine.pin([1] * threads, next(indices))
            enter("update")

        self._loop, self._fail = loop, fail
        self.moves = 0
        self.sums = Pool("sums", threads, partial(enter, "reduction"))
        self.answers = Pool("answers", threads)
        self.cores = Pool("updates", threads, begin_updating)
        self.matrices = Pool("matrices", 1, partial(enter, "update"))
        self.rebuilds = Pool("rebuilds", max(threads, LEAST_STORE_THREADS))
        self.reads = Pool("reads", MOST_READS)  # of increments and saved totals, for heirs
        self.increments = Pool("increments", max(threads, LEAST_STORE_THREADS))
        self.hand_overs = Pool("hand-overs", 1)  # so that one total at a time is being coded
        self.saves = Pool("saves", 1)
        self.may_save = threading.Event()  # by the table
        self.totals = Pool("totals", 1)  # that are being saved
        self._is_closed = False

    def note_move(self) -> None:
        self.moves += 1

    def then(self, future: Future[Result], callback: Callable[[Result], None]) -> None:
        """Gives the result to `callback` in the loop's thread, or an error to `fail`."""
        # A callback that named `future` would make a cycle, and so keep large results for long.
        future.add_done_callback(lambda x: self._loop.soon(partial(self._finish, x, callback)))

    def close(self) -> None:
        self._is_closed = True
        self.may_save.set()
        for pool in vars(self).values():
            if isinstance(pool, Pool):
                pool.close()

    def _finish(self, future: Future[Result], callback: Callable[[Result], None]) -> None:
        if self._is_closed:
            return
        if isinstance(error := future.exception(), WrongSums):
            self.then(self.sums.submit(error.after_a_test, order=-1), self._fail)
        elif error:
            self._fail(error)
        else:
            callback(future.result())
