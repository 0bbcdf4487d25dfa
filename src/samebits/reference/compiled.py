"""The reference trainer's usual passes: the runtime's programs, as one rank alone runs them."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.calls.gradients import Writer
from samebits.calls.group import Alone
from samebits.graph.graph import Graph
from samebits.results import worst_rows
from samebits.runtime.program import Program, activation_bytes
from samebits.runtime.scoring import Scorer


class Compiled:
    """It has the methods of `plain.interpreter.Interpreter`, and takes many leaves at once."""

    def __init__(self, graph: Graph, masters: Mapping[str, Array], seed: int, memory: int) -> None:
        self._graph, self._masters, self._seed = graph, masters, seed
        self._programs: dict[int, Program] = {}
        self.metrics: list[tuple[str, Array]] = []  # of the last `gradients`
        self.worst: worst_rows.Worst = ()
        self._working = {
            info.name: np.zeros(info.shape, info.copy_dtype)
            if info.downcast
            else masters[info.name]
            for info in graph.parameters
        }
        leaf_bytes = activation_bytes(graph, graph.leaf_rows, 1).own
        self.most_leaves = max(1, memory // max(1, leaf_bytes))

    def read_weights(self) -> None:
        for name, master in self._masters.items():
            if self._working[name] is not master:
                kernels.convert(self._working[name], master)

    def gradients(
        self, batch: Mapping[str, Array], step: int, first_row: int
    ) -> tuple[np.float32, int, list[Array]]:
        rows = len(next(iter(batch.values())))
        if rows not in self._programs:
            self._programs[rows] = Program(self._graph, rows, Alone(), self._working, self._seed)
        zeros = [np.zeros_like(self._masters[use.parameter]) for use in self._graph.uses]
        accumulator = _Dense(zeros)
        loss, count = self._programs[rows].run(batch, step, first_row, accumulator)
        self.metrics = self._programs[rows].metrics()
        self.worst = worst_rows.of_pass(first_row, *self._programs[rows].by_row())
        return loss, count, accumulator.values

    def scorer(self, rows: int) -> Scorer:
        return Scorer(self._graph, rows, Alone(), self._working, metrics=True)


class _Dense:
    """Takes each use's gradient as a whole array."""

    def __init__(self, values: list[Array]) -> None:
        self.values = values

    def dense(self, use: int, writer: Writer) -> None:
        writer(self.values[use], ())()

    def sparse(self, use: int, rows: NDArray[np.int64], values: Array) -> None:
        self.values[use][rows] = values
