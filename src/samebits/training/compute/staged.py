"""The compute side of a pipeline stage. Its replica runs its own part of each leaf that comes by.

A leaf goes forward along a path of one replica from each stage, and returns by it. Between the two
halves its activations wait in a slot, while the replica runs other leaves.
"""

from functools import partial

from samebits.arithmetic.tree import Span
from samebits.calls.builder import Crossing
from samebits.data import Dataset
from samebits.layout.pass_order import Pass
from samebits.optim import quanta
from samebits.results import held_out
from samebits.training.compute.fixed_paths import FixedPaths
from samebits.training.compute.integer import IntegerCompute
from samebits.training.compute.paths import Paths
from samebits.training.compute.programs import PassResult
from samebits.training.totals import Totals


class StagedCompute(IntegerCompute):
    def _set_up(self) -> None:
        stage = self._memory.stage
        self._paths = Paths(self._spec, self._layout, stage, self._mesh)
        self._fixed = FixedPaths(self._spec.graph, self._layout, stage, self._mesh)
        self._seconds = {"forward": 0.0, "backward": 0.0}  # of the last such pass, without waits
        self._unreported = 0.0  # the last leaf's seconds, until rank 0 has been told

    def _begin(self, step: int, attempt: quanta.Try) -> None:
        self._paths.allow(step)  # For a second try, that takes back the next step, which is done.
        super()._begin(step, attempt)

    def halt(self) -> None:
        self._paths.halt()

    def first_peaks(self, number: int) -> dict[str, float]:
        if not self._fixed.has(number):
            return {}
        replica, leaf, finder = self._replica, Span(number, number + 1), self._peak_finder()
        program = replica.forward(1, leaf, self._fixed.forward(number))
        replica.backward(program, 1, leaf, finder, self._fixed.backward(number))
        return finder.peaks

    def _score(self, dataset: Dataset, batches: int, step: int) -> Totals:
        graph = self._spec.graph
        end, size = held_out.rows_used(graph, dataset, batches), graph.leaf_rows
        passes = (
            (Span(leaf * size, min((leaf + 1) * size, end)), crossing)
            for leaf, crossing in self._fixed.forward_only(-(-end // size))
        )
        return self._replica.score_rows(dataset, passes, step)

    def _run_passes(self, step: int) -> list[PassResult]:
        """With a delay, these include forward passes of the next step."""
        replica, clock, results = self._replica, self._replica.clock, []
        clock.restart()
        while True:
            with clock.paused("stage wait"):
                each, received = self._paths.next_pass(step, self._claim)
            if each.kind == "end":
                break
            program = replica.program(each.step, 1, each.slot)
            crossing = Crossing(received, partial(self._paths.send, each))
            leaves, began = Span(each.leaf, each.leaf + 1), clock.seconds()
            if each.kind == "forward":
                replica.forward(each.step, leaves, crossing, each.slot)
            else:
                is_last = partial(bool, each.is_last)
                results.append(self._backward(program, step, each.leaf, is_last, crossing))
            self._note_time(each, clock.seconds() - began)
            if self._memory.stage.number and self._unreported:
                self._paths.report(step, self._take_pace())
        return results

    def _note_time(self, each: Pass, seconds: float) -> None:
        # The first leaf also touches memory, and says little of the next.
        if each.kind == "backward" and self._seconds["backward"]:
            self._unreported = self._seconds["forward"] + seconds
        self._seconds[each.kind] = seconds

    def _take_pace(self) -> float:
        """The last leaf's seconds, or zero if rank 0 has heard of them."""
        seconds, self._unreported = self._unreported, 0.0
        return seconds

    def _claim(self, step: int, beginning: Pass | None) -> None:
        busy = self._paths.open_leaves * self._seconds["backward"]
        if beginning:
            busy += self._seconds[beginning.kind]
        self._paths.claim(step, busy, self._take_pace())
