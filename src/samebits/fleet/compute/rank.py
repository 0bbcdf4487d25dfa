"""A compute rank's life: wait for an order, and run that leaf with its TP group."""

import math
import os
from collections.abc import Callable
from functools import partial

import numpy as np

from samebits.arithmetic import float_mode, kernels, selftest
from samebits.arithmetic.tree import Span
from samebits.calls.group import Alone
from samebits.data.dataset import Batch
from samebits.fleet.compute.attention import AttentionSpool
from samebits.fleet.compute.memory import ABANDONED, NEWS, PAUSES, ComputeMemory
from samebits.fleet.compute.orders import NO_LEAF, Ended, Observer, Order, Piece, Unobserved
from samebits.fleet.compute.stream import Stream
from samebits.fleet.messages import LeafResult
from samebits.fleet.shape import Shape
from samebits.job import Job
from samebits.optim import quanta
from samebits.results import held_out, non_finite
from samebits.runtime.weights import ReadCounts
from samebits.system import machine, pages, shared
from samebits.system.inherited import Inherited
from samebits.system.loop import Callback
from samebits.system.processes import Child
from samebits.system.stopwatch import Stopwatch
from samebits.tensor_parallel.shared_memory import SharedGroup
from samebits.training.compute.integer import PASSES_NICENESS
from samebits.training.compute.programs import Programs, should_steal
from samebits.training.spawn import fork_worker
from samebits.training.totals import named


def fork_ranks(
    job: Job,
    memory: ComputeMemory,
    inherited: Inherited | None,
    report_of: Callable[[BaseException], object],
    observer: Callable[[int], Observer] = lambda rank: Unobserved(),
) -> list[Child]:
    """Each runs until it is killed, and sends `report_of` any error through its pipe."""

    def set_up(rank: int, *_: object) -> Callback:
        pages.release_freed_buffers()
        load = _take_cores(memory.shape, rank)
        return lambda: ComputeRank(job, memory, rank, load, observer).serve()

    return [
        fork_worker(f"sb-rank-{rank}", partial(set_up, rank), report_of, inherited)
        for rank in range(memory.shape.ranks)
    ]


def _take_cores(shape: Shape, rank: int) -> float:
    """Pins a rank, and returns how many threads there are for each core."""
    load = shape.ranks * shape.threads / machine.core_count()
    machine.pin([shape.threads] * shape.ranks, rank)
    return load


class ComputeRank:
    def __init__(
        self,
        job: Job,
        memory: ComputeMemory,
        rank: int,
        load: float,
        observer: Callable[[int], Observer],
    ) -> None:
        shape, spec = memory.shape, job.spec
        os.nice(PASSES_NICENESS)
        kernels.configure(shape.isa, shape.threads)
        selftest.check()
        memory.tested.add(0)
        self._job, self._copies, self._observer = job, memory.copies, observer(rank)
        replica, index = memory.replicas[rank // shape.tp], rank % shape.tp
        self._own, self._counters = replica.ranks[index], replica.counters
        group = SharedGroup(replica.group, index, spin=load <= 1) if shape.tp > 1 else Alone()
        self._clock, steals = Stopwatch(), should_steal(shape.ranks, load)
        weights = [copy.weights for copy in memory.copies]
        self._spool = AttentionSpool(
            shape.attention_bytes // shape.ranks, shape.attention_disk_bytes // shape.ranks
        )
        self._programs = Programs(
            spec,
            memory.stage,
            group,
            weights,
            self._own.arena,
            steals,
            self._clock,
            self._spool,
            shape.shortened,
            ReadCounts(spec.graph.parameters, replica.reads[index]),
        )
        self._stream = Stream(spec, group, self._own.scratch, self._send)
        for space in memory.weight_spaces:
            shared.will_use(space, rank, shape.ranks)
        shared.will_use(self._own.scratch.sums[: self._own.scratch.most_values])
        if steals:
            memory.board.join(rank)

    def serve(self) -> None:
        self._programs.get(copy=0, leaves=1)  # while the host fetches its first weights
        while True:
            order: Order = self._own.orders.receive()
            if order.leaf == NO_LEAF:
                self._stream.send_sums()
                self._end(None, None)
                continue
            self._observer.begin(order.step, order.request)
            result = self._score(order) if order.rows else self._run(order)
            self._spool.clear()
            self._end(result, self._observer.end(result is not None))

    def _end(self, result: LeafResult | None, observed: object) -> None:
        if self._stream.flags & quanta.NOT_FINITE or (result and not math.isfinite(result.loss)):
            selftest.check()  # If a bad core is the cause, the step must not just be skipped.
        self._send(Ended(result, observed))

    def _run(self, order: Order) -> LeafResult | None:
        def is_abandoned() -> bool:
            """It waits out any pause first."""
            while True:
                pauses = self._counters.get(PAUSES)
                if (found := self._counters.get(ABANDONED) == order.number) or not pauses % 2:
                    return found
                self._counters.wait(PAUSES, pauses + 1)

        leaves = Span(order.leaf, order.leaf + 1)
        self._clock.restart()
        batch = self._job.batch(order.step, leaves)
        float_mode.require_standard()
        self._observer.enter("forward")
        program = self._programs.suiting(batch, order.step, order.copy, 1)
        program.is_abandoned = is_abandoned
        program.forward(batch, order.step, order.leaf * self._job.spec.graph.leaf_rows, None)
        self._observer.enter("backward")
        self._stream.begin_leaf(order, self._copies[order.copy].quanta)
        program.backward(self._stream)
        float_mode.require_standard()
        if is_abandoned():
            return None
        _, loss, targets, sums, worst = self._programs.result_of(program, leaves)
        assert loss is not None
        bad_data = self._bad_data(order, batch)
        return LeafResult(float(loss), targets, named(sums), worst, self._clock.seconds(), bad_data)

    def _bad_data(self, order: Order, batch: Batch) -> str:
        """The leader reads no rows, so it can't look for a bad one itself."""
        if all(np.isfinite(x).all() for x in batch.values() if x.dtype.kind == "f"):
            return ""
        spec, size = self._job.spec, self._job.spec.train.leaf_rows
        first = spec.rows(order.step).lo + order.leaf * size
        return non_finite.bad_data(spec, self._job.data, order.step, Span(first, first + size))

    def _score(self, order: Order) -> LeafResult:
        graph, datasets = self._job.spec.graph, list(self._job.scored_sets.values())
        number, rows = held_out.leaves(graph, order.rows)[order.leaf]
        self._clock.restart()
        float_mode.require_standard()
        totals = self._programs.score(datasets[number], rows, order.copy)
        float_mode.require_standard()
        sums = named(zip(held_out.names(graph), totals, strict=True))
        return LeafResult(0.0, 0, sums, (), self._clock.seconds())

    def _send(self, message: Piece | Ended, code: bytes = b"") -> None:
        self._own.pieces.send(message, partial(self._counters.add, NEWS), code)
