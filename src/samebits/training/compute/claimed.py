"""The compute side for integer sums. A replica claims one leaf after another while the step runs.

It claims the next as each backward pass begins. If there is none, that pass is its last of the
step, and its buckets leave as they are finished.
"""

import threading
from typing import NamedTuple

from samebits.arithmetic.tree import Span
from samebits.data import Dataset
from samebits.training.compute.claims import Answer, Claims
from samebits.training.compute.integer import MEASURED_AT_ONCE, IntegerCompute
from samebits.training.compute.programs import PassResult
from samebits.training.totals import Totals


class _Pace(NamedTuple):
    """The seconds that the last pass took, without its waits. Zeros until there has been one."""

    backward: float = 0.0
    whole: float = 0.0


class ClaimedCompute(IntegerCompute):
    def _set_up(self) -> None:
        self._claims = Claims(self._spec, self._layout, self._mesh)
        self._pace = _Pace()
        self._unreported = 0.0  # the last pass's seconds, until a claim has told rank 0
        self._halted = threading.Event()

    def halt(self) -> None:
        self._halted.set()

    def first_peaks(self, number: int) -> dict[str, float]:
        groups = min(self._layout.replicas, MEASURED_AT_ONCE)
        if number % groups != self._mesh.rank // self._layout.tp % groups:
            return {}
        replica, leaf, finder = self._replica, Span(number, number + 1), self._peak_finder()
        program = replica.forward(1, leaf)
        replica.backward(program, 1, leaf, finder)
        return finder.peaks

    def _score(self, dataset: Dataset, batches: int, step: int) -> Totals:
        return self._replica.score(dataset, batches, step)

    def _run_passes(self, step: int) -> list[PassResult]:
        answer = self._claim(step, busy=0.0)
        self._replica.program(step, 1)  # made before the clock starts
        self._replica.clock.restart()
        results = []
        while (leaf := self._wait_for(answer)) is not None:
            result, answer = self._compute(step, leaf)
            results.append(result)
        return results

    def _compute(self, step: int, leaf: int) -> tuple[PassResult, Answer]:
        replica, clock, leaves = self._replica, self._replica.clock, Span(leaf, leaf + 1)
        began = clock.seconds()
        program = replica.forward(step, leaves)
        self._stop_if_halted()
        answer = self._claim(step, busy=self._pace.backward)
        forward_ended = clock.seconds()
        result = self._backward(program, step, leaf, is_last=lambda: answer() is None)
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
