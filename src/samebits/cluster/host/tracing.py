"""Turns a rank's timeline on for the steps that the user chose, and stores what it records."""

import time
from collections.abc import Callable
from contextlib import suppress
from threading import Thread

import msgspec

from samebits.cluster.protocol.plans import GenerationPlan
from samebits.errors import Unavailable
from samebits.layout.layout import Layout
from samebits.store import Store
from samebits.store.traces import RankTrace, write_trace
from samebits.system import processes
from samebits.system.timeline import Timeline


class Tracer:
    def __init__(
        self,
        timeline: Timeline,
        store: Store,
        plan: GenerationPlan,
        host: int,
        rank: int,
        fail: Callable[[BaseException], None],
    ) -> None:
        self._timeline, self._store, self._plan, self._fail = timeline, store, plan, fail
        self._host, self._rank = host, rank
        layout = msgspec.convert(plan.layout, Layout)
        self._stage = layout.stage_of(host) if layout.stages else None
        self._writer: Thread | None = None
        timeline.on = plan.trace.starts

    def after(self, step: int) -> None:
        """Store this step, or the start from it, and decide about the next."""
        plan, timeline = self._plan, self._timeline
        if timeline.on:
            trace = RankTrace(
                plan.generation,
                step,
                step == plan.step,
                self._host,
                plan.hosts[self._host].name,
                self._rank,
                time.time() - time.perf_counter(),
                timeline.take(),
                self._stage,
            )
            self.finish()
            self._writer = processes.in_background(lambda: self._write(trace), self._fail)
        timeline.on = plan.trace.has(step + 1) or (plan.trace.starts and step == plan.step)

    def finish(self) -> None:
        if self._writer:
            self._writer.join()

    def _write(self, trace: RankTrace) -> None:
        with suppress(Unavailable):  # a lost trace is no reason to stop training
            write_trace(self._store, trace)
