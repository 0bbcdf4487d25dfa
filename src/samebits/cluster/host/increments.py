"""A rank's part in saving each step's sums. All ranks must put the same steps in one increment."""

import threading
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial

from samebits.cluster.protocol.messages import GenerationPlan, Summed
from samebits.store import Store
from samebits.store.files import in_threads
from samebits.store.retention import SHORTEST_INTERVAL
from samebits.store.shards import Blocks, Draft, Shard, cut
from samebits.store.sums import SumsRecorder
from samebits.system import processes

HOLD, FLUSH = 8, 16  # flags that are all-reduced with a step's totals. The second overrules.
MOST_HELD_BYTES = 32 << 20
MOST_HELD_SECONDS = 60.0


class IncrementWriter:
    """A step's sums wait for the next step's while the last increment is recent, or uncommitted.

    So fast steps share a commit, and a slow store makes increments longer before it slows training.
    They have upload `slots` of their own, and so never wait for a full save.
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
    ) -> None:
        self._recorder, self._store, self._plan, self._rank = recorder, store, plan, rank
        self._slots, self._report, self._fail = slots, report, fail
        self._after, self._cut_at = plan.step, time.monotonic()
        self.thread: threading.Thread | None = None  # that writes the last increment

    def flags(self, reached: int) -> int:
        """`reached` is the step of the last committed checkpoint."""
        held = time.monotonic() - self._cut_at
        if self._recorder.nbytes >= MOST_HELD_BYTES or held >= MOST_HELD_SECONDS:
            return FLUSH
        return HOLD if held < SHORTEST_INTERVAL or reached < self._after else 0

    def after_step(self, step: int, flags: int, in_full: bool, last: bool) -> None:
        """Later increments can be built on a save `in_full` only if one ends at its step."""
        plan = self._plan
        is_before_scores = (step + 1) % plan.evaluation.every == 0  # which may take minutes
        if flags & HOLD and not (flags & FLUSH or in_full or last or is_before_scores):
            return
        blocks = self._recorder.take()
        if step != plan.until and not plan.begins_chain_at(step):
            if self.thread:
                self.thread.join()
            write = partial(self._write, blocks, step, last and not in_full)
            self.thread = processes.in_background(write, self._fail)
        self._after, self._cut_at = step, time.monotonic()

    def _write(self, blocks: Blocks, step: int, last: bool) -> None:
        generation, parts, began = self._plan.generation, cut(blocks), time.perf_counter()

        def write_part(part: int) -> Shard:
            with self._slots:
                draft = Draft(parts[part])
                return draft.write(self._store, step, generation, self._rank, part, has_sums=True)

        shards = tuple(in_threads(write_part, range(len(parts))))
        self._report(Summed(generation, step, shards, last, seconds=time.perf_counter() - began))
