"""What the compute sides for integer sums share: the accumulator, and the threads around it.

Passes have a thread of their own, so that with `train.delay` they go on to the next step while the
owner side finishes this one. Another thread ships each bucket once the host has finished it.
"""

import os
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from samebits.arithmetic.tree import Span
from samebits.calls.builder import UNCUT, Crossing
from samebits.compat import capped_quanta
from samebits.data import Dataset
from samebits.layout.layout import Layout
from samebits.optim import quanta
from samebits.runtime.program import Program
from samebits.spec import Spec
from samebits.training.compute.programs import PassResult
from samebits.training.compute.replica import Replica
from samebits.training.host_memory import HostMemory
from samebits.training.totals import Totals, TotalsAllReduce, in_decimal
from samebits.transport.mesh import Mesh
from samebits.zero.integer.accumulator import IntegerAccumulator, PeakFinder
from samebits.zero.integer.reduce_scatter import IntegerReduceScatter
from samebits.zero.sharded_optimizer import ShardedOptimizer

Result = TypeVar("Result")

# Every host waits for an owner's update, and none for one host's next pass. So passes make way.
PASSES_NICENESS = 10
MEASURED_AT_ONCE = 3  # leaves, for the first quanta, which usually need no more


class IntegerCompute(ABC):
    def __init__(
        self,
        spec: Spec,
        layout: Layout,
        memory: HostMemory,
        mesh: Mesh,
        replica: Replica,
        optimizer: ShardedOptimizer,
        totals: TotalsAllReduce,
    ) -> None:
        self._spec, self._layout, self._memory, self._mesh = spec, layout, memory, mesh
        self._replica, self._totals = replica, totals
        sums = memory.integers
        self._accumulator = IntegerAccumulator(spec, layout, mesh.rank, memory, sums, replica.clock)
        self._reduce_scatter = IntegerReduceScatter(spec, layout, memory, sums, optimizer, mesh)
        self._computing = ThreadPoolExecutor(1, "passes", self._begin_thread)
        self._shipping = ThreadPoolExecutor(1, "gradients")
        self._shipping.submit(sums.sums[mesh.rank].will_use)
        self._running: dict[int, Future[Totals]] = {}
        self._attempts: dict[int, quanta.Try] = {}  # the latest of each step that is running
        self._not_finite: dict[int, set[str]] = {}
        self._failure: BaseException | None = None
        self._idle_since = time.perf_counter()
        self._set_up()

    @abstractmethod
    def _set_up(self) -> None:
        """Begin to listen for the messages that say which leaves to compute."""

    @abstractmethod
    def _run_passes(self, step: int) -> list[PassResult]:
        """Add this replica's leaves of a step to the accumulator."""

    @abstractmethod
    def _score(self, dataset: Dataset, batches: int, step: int) -> Totals: ...

    @abstractmethod
    def first_peaks(self, number: int) -> dict[str, float]:
        """Of this rank's slices of a leaf's float32 gradient in step 1, if it has that leaf."""

    @abstractmethod
    def halt(self) -> None: ...

    def peaks_by_leaf(self) -> Iterator[quanta.Peaks]:
        """The peaks of step 1's first leaves, which replicas measure side by side."""
        self.warm_up(1)
        leaves = capped_quanta.first_leaves(self._spec)
        for start in leaves[::MEASURED_AT_ONCE]:
            some = leaves[start : start + MEASURED_AT_ONCE]
            found = {leaf: self._between_passes(partial(self.first_peaks, leaf)) for leaf in some}
            for leaf, peaks in found.items():
                part = Totals(f"leaf {leaf}", self._mesh.rank, peaks=peaks)
                yield self._totals.all_reduce(part).peaks

    def warm_up(self, step: int) -> None:
        """Lower a step's program and touch its memory, in the background."""
        self._submit(partial(self._replica.program, step, 1))

    def allow(self, step: int) -> None:
        self._begin(step, quanta.first_try(self._spec, step))

    def retry(self, step: int, attempt: quanta.Try) -> None:
        """Compute a step again, for all ranks together. The next one keeps any sums that it has."""
        for later in self._running.values():
            later.result()
        self._totals.all_reduce(Totals(f"another try of step {step}", self._mesh.rank))
        self._begin(step, attempt)

    def _begin(self, step: int, attempt: quanta.Try) -> None:
        self._attempts[step] = attempt
        self._running[step] = self._submit(partial(self._compute_step, step, attempt))
        self._shipping.submit(self._ship, step)

    def passes(self, step: int) -> Totals:
        return self._running.pop(step).result()

    def reduce(self, step: int, part: Totals) -> Totals:
        reduced = self._reduce_scatter.collect(step, self._attempts.pop(step))
        squares, coarsest, peaks, noises = reduced
        exact_sum = None if part.squares is None else in_decimal(squares)
        return replace(part, squares=exact_sum, coarsest=coarsest, peaks=peaks, noises=noises)

    def not_finite(self, step: int) -> set[str]:
        return self._not_finite.pop(step)

    def all_reduce(self, step: int, part: Totals) -> Totals:
        return self._totals.all_reduce(part)

    def score(self, dataset: Dataset, batches: int, step: int) -> Totals:
        return self._between_passes(partial(self._score, dataset, batches, step))

    def _between_passes(self, function: Callable[[], Result]) -> Result:
        """Run something that needs the replica, after all the steps that are allowed."""
        return self._submit(function).result()

    def _backward(
        self,
        program: Program,
        step: int,
        leaf: int,
        is_last: Callable[[], bool],
        crossing: Crossing = UNCUT,
    ) -> PassResult:
        """Add a leaf to the accumulator."""
        accumulator = self._accumulator
        accumulator.begin_leaf(leaf, is_last)
        return self._replica.backward(program, step, Span(leaf, leaf + 1), accumulator, crossing)

    def _peak_finder(self) -> PeakFinder:
        return PeakFinder(self._spec.graph, self._memory.integers.sums[self._mesh.rank])

    def _submit(self, work: Callable[[], Result]) -> Future[Result]:
        """After a failure nothing more runs. Its collectives would pair with those that the TP
        group's other ranks are still in, and their error would hide the cause."""

        def unless_failed() -> Result:
            if self._failure:
                raise self._failure
            try:
                return work()
            except BaseException as error:
                self._failure = error
                raise

        return self._computing.submit(unless_failed)

    def _begin_thread(self) -> None:
        self._replica.start_stealing()
        self._mesh.timeline.follow_this_thread()
        if self._spec.train.delay:
            os.nice(PASSES_NICENESS)  # on Linux, of this thread alone

    def _compute_step(self, step: int, attempt: quanta.Try) -> Totals:
        self._mesh.timeline.since("step wait", self._idle_since)
        copy = self._memory.copies[self._memory.turn_of(step)]
        self._accumulator.begin_step(step, copy.quanta, attempt)
        part = self._replica.finish(step, self._run_passes(step))
        flags = self._accumulator.end_step()
        self._idle_since = time.perf_counter()
        self._not_finite[step] = set(quanta.flagged(flags, quanta.NOT_FINITE))
        # `reduce` fills in the sum of squares. None stands for a gradient that is not finite.
        return replace(
            part,
            squares=None if self._not_finite[step] else "0",
            saturated=quanta.flagged(flags, quanta.SATURATED),
            term_peaks=quanta.term_peaks(flags),
        )

    def _ship(self, step: int) -> None:
        try:
            self._reduce_scatter.ship(step)
        except BaseException as error:
            self._mesh.fail(error)  # the owners are waiting for this thread, and would never ask
