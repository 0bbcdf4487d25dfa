"""A rank's part in saving each step's sums. All ranks must put the same steps in one increment."""

import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import AbstractContextManager
from functools import partial

from samebits.cluster.host.activity import INCREMENT, ActivityCounters
from samebits.cluster.protocol.messages import Summed
from samebits.cluster.protocol.plans import GenerationPlan
from samebits.store import Store
from samebits.store.backends.files import in_threads
from samebits.store.checkpoints.retention import SHORTEST_INTERVAL
from samebits.store.checkpoints.shards import Blocks, Draft, Shard, cut
from samebits.store.checkpoints.sums import SHARED_INCREMENT_BYTES, SumsRecorder
from samebits.system import processes

HOLD, FLUSH = 8, 16  # flags that are all-reduced with a step's totals. The second overrules.
MOST_HELD_SECONDS = 5.0
MOST_OPEN = 2  # increments that are being written


class IncrementWriter:
    """A step's sums wait for the next step's while the last increment is recent, or uncommitted.

    So fast steps share a commit, until their increment is full. Training then waits for the store.
    Increments have upload `slots` of their own, and so never wait for a full save. The generation
    `began` at that time of `time.perf_counter`. The rank has a `share` of the job's sums.
    """

    def __init__(
        self,
        recorder: SumsRecorder,
        store: Store,
        plan: GenerationPlan,
        rank: int,
        slots: AbstractContextManager[None],
        report: Callable[[Summed], None],
        fail: Callable[[BaseException], None],
        began: float,
        share: float,
        activity: ActivityCounters,
    ) -> None:
        self._recorder, self._store, self._plan, self._rank = recorder, store, plan, rank
        self._slots, self._report, self._fail = slots, report, fail
        self._began, self._stepped_at = began, time.perf_counter()
        self._most_bytes, self._activity = share * SHARED_INCREMENT_BYTES, activity
        self._cuts = deque([plan.step] * MOST_OPEN, MOST_OPEN)  # where the last increments end
        self._cut_at = deque([self._stepped_at] * MOST_OPEN, MOST_OPEN)  # and when
        self._writers: deque[threading.Thread] = deque(maxlen=MOST_OPEN)
        self._is_last: Future[bool] | None = None  # of an increment whose step has yet to end
        self._has_failed = False

    @property
    def thread(self) -> threading.Thread | None:
        """The one that writes and reports the last increment."""
        return self._writers[-1] if self._writers else None

    def wait_for_saves(self, step: int, wait_until_saved: Callable[[int], None]) -> None:
        """Before each update. A loss then costs one slow step, or two increments of fast ones."""
        now = time.perf_counter()
        if now - self._stepped_at >= SHORTEST_INTERVAL or self._is_full():
            with self._activity.held_up():
                wait_until_saved(self._cuts[-1])
        elif self._must_end_at(step) or now - self._cut_at[0] >= MOST_HELD_SECONDS:
            with self._activity.held_up():
                wait_until_saved(self._cuts[0])
        self._stepped_at = time.perf_counter()

    def _must_end_at(self, step: int) -> bool:
        """Whether the settings end an increment there. A held-out pass may take minutes."""
        return (step + 1) % self._plan.evaluation.every == 0 or self._plan.saves_at(step)

    def _is_full(self) -> bool:
        is_old = time.perf_counter() - self._cut_at[-1] >= MOST_HELD_SECONDS
        return is_old or self._recorder.nbytes > self._most_bytes

    def flags(self, step: int, reached: int) -> int:
        """`reached` is the step of the last committed checkpoint."""
        now = time.perf_counter()
        held = now - self._cut_at[-1]
        if self._is_full():
            return FLUSH
        if now - self._began >= (step - self._plan.step) * SHORTEST_INTERVAL:
            # Slow steps can end close together: after a load, or with a delay.
            return HOLD if reached < self._cuts[0] else 0
        return HOLD if held < SHORTEST_INTERVAL or reached < self._cuts[-1] else 0

    def cut_if_due(self, step: int, flags: int, must: bool) -> None:
        """End an increment at this step, and begin to write it. The update need not have begun."""
        plan = self._plan
        is_held = flags & HOLD and not (flags & FLUSH or must or self._must_end_at(step))
        if is_held or self._cuts[-1] == step:
            return
        blocks = self._recorder.take()
        if step != plan.until and not plan.begins_chain_at(step):
            if len(self._writers) == MOST_OPEN:
                with self._activity.held_up():
                    self._writers[0].join()
            self._is_last = Future()
            write = partial(self._write, blocks, step, self._is_last, self.thread)
            self._writers.append(processes.in_background(write, self._on_error))
        self._cuts.append(step)
        self._cut_at.append(time.perf_counter())

    def after_step(self, step: int, flags: int, in_full: bool, last: bool) -> None:
        """Later increments can be built on a save `in_full` only if one ends at its step."""
        self.cut_if_due(step, flags, must=in_full or last)
        if self._is_last:
            self._is_last.set_result(last and not in_full)
            self._is_last = None

    def _write(
        self, blocks: Blocks, step: int, is_last: Future[bool], earlier: threading.Thread | None
    ) -> None:
        """The leader hears of an increment only after its step, and after the one before."""
        generation, parts, began = self._plan.generation, cut(blocks), time.perf_counter()

        def write_part(part: int) -> Shard:
            with self._slots:
                draft = Draft(parts[part])
                shard = draft.write(self._store, step, generation, self._rank, part, has_sums=True)
            self._activity.note_shard(INCREMENT)
            return shard

        with self._activity.uploading(INCREMENT):
            shards = tuple(in_threads(write_part, range(len(parts))))
        seconds = time.perf_counter() - began
        if earlier:
            earlier.join()
        if not self._has_failed:  # or the chain would have a gap
            self._report(Summed(generation, step, shards, is_last.result(), seconds=seconds))

    def _on_error(self, error: BaseException) -> None:
        self._has_failed = True
        self._fail(error)
