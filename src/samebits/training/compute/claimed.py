"""The compute side for integer sums. A replica claims one leaf after another while the step runs.

It claims the next as each backward pass begins. If there is none, that pass is its last of the
step, and its buckets leave as they are finished. Passes have a thread of their own, so that with
`train.delay` they go on to the next step while the owner side finishes this one.
"""

import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from samebits.arithmetic.tree import Span
from samebits.layout.layout import Layout
from samebits.optim import quanta
from samebits.spec import Spec
from samebits.training.compute import Result
from samebits.training.compute.claims import Answer, Claims
from samebits.training.compute.replica import PassResult, Replica
from samebits.training.host_memory import HostMemory
from samebits.training.totals import Totals, TotalsAllReduce, in_decimal
from samebits.transport.mesh import Mesh
from samebits.zero.integer.accumulator import IntegerAccumulator, PeakFinder
from samebits.zero.integer.reduce_scatter import IntegerReduceScatter
from samebits.zero.sharded_optimizer import ShardedOptimizer

# Every host waits for an owner's update, and none for one host's next pass. So passes make way.
_NICENESS = 10


class _Pace(NamedTuple):
    """The seconds that the last pass took, without its waits. Zeros until there has been one."""

    backward: float = 0.0
    whole: float = 0.0


class ClaimedCompute:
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
        self._spec, self._memory, self._mesh = spec, memory, mesh
        self._replica, self._totals = replica, totals
        sums = memory.integers
        self._claims = Claims(spec, layout, mesh)
        self._accumulator = IntegerAccumulator(spec, layout, mesh.rank, memory, sums, replica.clock)
        self._reduce_scatter = IntegerReduceScatter(spec, layout, memory, sums, optimizer, mesh)
        self._computing = ThreadPoolExecutor(1, "passes", self._begin_thread)
        self._shipping = ThreadPoolExecutor(1, "gradients")
        self._shipping.submit(sums.sums[mesh.rank].will_use)
        self._running: dict[int, Future[Totals]] = {}
        self._not_finite: dict[int, set[str]] = {}
        self._failure: BaseException | None = None
        self._pace = _Pace()
        self._unreported = 0.0  # the last pass's seconds, until a claim has told rank 0
        self._halted, self._idle_since = threading.Event(), time.perf_counter()

    def allow(self, step: int) -> None:
        self._running[step] = self._submit(partial(self._claim_and_compute, step))
        self._shipping.submit(self._ship, step)

    def passes(self, step: int) -> Totals:
        return self._running.pop(step).result()

    def reduce(self, step: int, part: Totals) -> Totals:
        squares, peaks = self._reduce_scatter.collect(step)
        finite = part.squares is not None
        return replace(part, squares=in_decimal(squares if finite else None), peaks=peaks)

    def not_finite(self, step: int) -> set[str]:
        return self._not_finite.pop(step)

    def all_reduce(self, step: int, part: Totals) -> Totals:
        return self._totals.all_reduce(part)

    def between_passes(self, function: Callable[[], Result]) -> Result:
        return self._submit(function).result()

    def halt(self) -> None:
        self._halted.set()

    def first_peaks(self, number: int) -> dict[str, float]:
        """Of this rank's slices of the gradient of a leaf of step 1, in float32."""
        replica, leaf = self._replica, Span(number, number + 1)
        finder = PeakFinder(self._spec.graph, self._memory.integers.sums[self._mesh.rank])
        program = replica.program(1, 1)
        replica.forward(program, 1, leaf)
        replica.backward(program, 1, leaf, finder)
        return finder.peaks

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
            os.nice(_NICENESS)  # on Linux, of this thread alone

    def _claim_and_compute(self, step: int) -> Totals:
        replica, accumulator = self._replica, self._accumulator
        self._mesh.timeline.since("step wait", self._idle_since)
        answer = self._claim(step, busy=0.0)
        replica.program(step, 1)  # made before the clock starts
        accumulator.begin_step(self._memory.copies[self._memory.turn_of(step)].quanta)
        replica.clock.restart()
        results = []
        while (leaf := self._wait_for(answer)) is not None:
            result, answer = self._compute(step, leaf)
            results.append(result)
        part = replica.finish(step, results)
        flags = accumulator.end_step()
        self._idle_since = time.perf_counter()
        saturated = frozenset(name for name in flags if flags[name] & quanta.SATURATED)
        self._not_finite[step] = {name for name in flags if flags[name] & quanta.NOT_FINITE}
        finite = not self._not_finite[step]
        # `reduce` fills in the sum of squares. None stands for a gradient that is not finite.
        return replace(part, squares="0" if finite else None, saturated=saturated)

    def _compute(self, step: int, leaf: int) -> tuple[PassResult, Answer]:
        replica, clock, leaves = self._replica, self._replica.clock, Span(leaf, leaf + 1)
        program, began = replica.program(step, 1), clock.seconds()
        replica.forward(program, step, leaves)
        self._stop_if_halted()
        answer = self._claim(step, busy=self._pace.backward)
        forward_ended = clock.seconds()
        self._accumulator.begin_leaf(
            leaf, self._spec.leaves(step), is_last=lambda: answer() is None
        )
        result = replica.backward(program, step, leaves, self._accumulator)
        if self._pace.whole:  # The first pass also touches memory, and says little of the next.
            self._unreported = clock.seconds() - began
        self._pace = _Pace(clock.seconds() - forward_ended, clock.seconds() - began)
        return result, answer

    def _claim(self, step: int, busy: float) -> Answer:
        """`busy` is how long this replica expects to go on with its present leaf."""
        answer = self._claims.ask(step, busy, self._unreported)
        self._unreported = 0.0
        return answer

    def _wait_for(self, answer: Answer) -> int | None:
        self._stop_if_halted()
        with self._replica.clock.paused("claim wait"):
            return answer()

    def _stop_if_halted(self) -> None:
        if self._halted.is_set():
            raise InterruptedError("nobody will ask for this step")

    def _ship(self, step: int) -> None:
        try:
            self._reduce_scatter.ship(step)
        except BaseException as error:
            self._mesh.fail(error)  # the owners are waiting for this thread, and would never ask
