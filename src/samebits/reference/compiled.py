"""The reference trainer's usual passes: the runtime's programs, as one rank alone runs them."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.calls.gradients import Writer
from samebits.calls.group import Alone
from samebits.graph.graph import Graph
from samebits.graph.nodes import Shape
from samebits.reference.footprint import Footprint, use_shapes
from samebits.reference.plain.interpreter import Take
from samebits.results import worst_rows
from samebits.runtime.program import Program, activation_bytes, private_arena
from samebits.runtime.scoring import Scorer


class Compiled:
    """The runtime's passes, with the methods of the plain `Interpreter`, on many leaves at once."""

    def __init__(
        self, graph: Graph, masters: Mapping[str, Array], seed: int, footprint: Footprint
    ) -> None:
        self._graph, self._masters, self._seed = graph, masters, seed
        self._recompute = footprint.recompute
        self._programs: dict[int, Program] = {}
        self.metrics: list[tuple[str, Array]] = []  # of the last `gradients`
        self.worst: worst_rows.Worst = ()
        rounded = {info.name: info.shape for info in graph.parameters if info.downcast}
        self._working = {**masters, **footprint.zeros(rounded, kernels.BF16)}
        leaf_bytes = activation_bytes(graph, graph.leaf_rows, 1, footprint.recompute).own
        self._arena = private_arena(footprint.leaves * leaf_bytes)

    def read_weights(self) -> None:
        for name, master in self._masters.items():
            if self._working[name] is not master:
                kernels.convert(self._working[name], master)

    def gradients(
        self, batch: Mapping[str, Array], step: int, first_row: int, take: Take
    ) -> tuple[np.float32, int]:
        rows = len(next(iter(batch.values())))
        if rows not in self._programs:
            self._programs[rows] = Program(
                self._graph, rows, Alone(), self._working, self._seed, self._recompute, self._arena
            )
        program, accumulator = self._programs[rows], _Dense(use_shapes(self._graph), take)
        loss, count = program.run(batch, step, first_row, accumulator)
        del accumulator.take  # The program would keep its sums alive, beside the next step's.
        self.metrics = program.metrics()
        self.worst = worst_rows.of_pass(first_row, *program.by_row())
        return loss, count

    def scorer(self, rows: int) -> Scorer:
        return Scorer(self._graph, rows, Alone(), self._working, self._arena, metrics=True)


class _Dense:
    """Hands on each use's gradient as a whole array."""

    def __init__(self, shapes: Mapping[int, Shape], take: Take) -> None:
        self._shapes, self.take = shapes, take

    def dense(self, use: int, writer: Writer) -> None:
        gradient = np.zeros(self._shapes[use], np.float32)
        writer(gradient, ())()
        self.take(use, gradient)

    def sparse(self, use: int, rows: NDArray[np.int64], values: Array) -> None:
        gradient = np.zeros(self._shapes[use], np.float32)
        gradient[rows] = values
        self.take(use, gradient)
