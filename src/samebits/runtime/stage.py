"""Programs for a stage: the layers between two cuts of the graph, or all of them.

A stage takes activations from the one before it, and their gradients from the one after it. Each
rank of a TP group sends and receives an equal slice of those. A pass pauses at every cut, so that
its replica can work on another one meanwhile.
"""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from enum import Enum
from functools import partial
from itertools import pairwise
from typing import NamedTuple, Protocol

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.graph.cuts import Cut, nodes_between
from samebits.graph.graph import Graph, learning_nodes
from samebits.runtime.builder import Builder, Call
from samebits.runtime.gradients import Accumulator
from samebits.runtime.lowering import Lowering
from samebits.runtime.passes.recompute import blocks_of
from samebits.runtime.program import Arena, Bound, working_copy
from samebits.runtime.views import View
from samebits.tensor_parallel.collectives import all_gather
from samebits.tensor_parallel.group import Group, GroupRank


class Pause(Enum):
    """Why a pass has stopped. In a program's list of calls, it marks the place."""

    AT_CUT = 0
    AT_LOSS = 1
    FOR_ACTIVATIONS = 2
    FOR_GRADIENTS = 3

    def __call__(self) -> None:
        pass

    def bind(self) -> "Pause":
        return self


class Neighbours(Protocol):
    """One pass's way to the stages before and after it. Gradients go back, and the rest forward."""

    def send(self, gradients: bool, slices: list[Array]) -> None: ...

    def receive(self, gradients: bool) -> Array:
        """The float32s of the slices that were sent, end to end."""


class Pass(NamedTuple):
    """What differs between two runs of a program."""

    batch: Mapping[str, Array]
    step: int
    first_row: int
    accumulator: Accumulator
    neighbours: Neighbours
    before_use: Callable[[str], None] | None = None


class StageProgram:
    """One rank's forward and backward pass over a run of `cuts`, given in backward's order."""

    def __init__(
        self,
        graph: Graph,
        cuts: Sequence[Cut],
        rows: int,
        group: Group,
        weights: Mapping[str, Array],
        seed: int,
        recompute: bool,
        arena: Arena,
    ) -> None:
        lowering = Lowering(graph, rows, GroupRank.of(group), training=True)
        lowering.b.run.seed = seed
        self._lower(lowering, cuts, blocks_of(graph) if recompute else {})
        self.bound = Bound(lowering.b, group, partial(working_copy, weights), arena)

    def start(self, given: Pass) -> Iterator[Pause]:
        """Each `next` works up to the next pause."""
        run, self._neighbours = self.bound.run, given.neighbours
        run.batch, run.step, run.first_row = given.batch, given.step, given.first_row
        run.accumulator, run.before_use = given.accumulator, given.before_use
        run.results, run.metrics = [], []
        for call in self.bound.calls:
            if type(call) is Pause:
                yield call
            else:
                call()

    def loss(self) -> tuple[np.float32, int]:
        """From `AT_LOSS` on: the summed loss, and the number of targets."""
        loss, mask = self.bound.run.results
        return loss[0], int(np.count_nonzero(mask))

    def metrics(self) -> list[tuple[str, Array]]:
        """Once a pass has ended: the value of each metric node in this stage."""
        return self.bound.run.metrics

    def _lower(self, lowering: Lowering, cuts: Sequence[Cut], blocks: Mapping[int, range]) -> None:
        b, graph, first, last = lowering.b, lowering.graph, cuts[-1], cuts[0]
        learning = learning_nodes(graph.nodes, graph.types, graph.loss)

        def receive(indices: Sequence[int], pause: Pause) -> Iterator[tuple[int, View]]:
            shapes = [b.shape(graph.types[index]) for index in indices]
            slices = [b.new((-(-math.prod(shape) // b.tp_size),)) for shape in shapes]
            b.call(pause)
            b.call(self._receive, pause is Pause.FOR_GRADIENTS, [each.written for each in slices])
            for index, shape, own in zip(indices, shapes, slices, strict=True):
                whole = all_gather(b, f"{graph.nodes[index].label(index)}.cut", own, 0)
                yield index, whole.cut(0, 0, math.prod(shape)).reshape(*shape)

        if first.crossing:
            for index, value in receive(first.crossing, Pause.FOR_ACTIVATIONS):
                lowering.give(index, value)
        nodes = nodes_between(graph, first, last)
        edges = [0, *(cut.node for cut in cuts[-2:0:-1]), last.node]
        for start, stop in pairwise(edges):
            if start:
                b.call(Pause.AT_CUT)
            lowering.forward(index for index in nodes if start <= index < stop)
        lowering.report_metrics()

        if last.crossing:
            self._send_all(b, False, [lowering.value(index) for index in last.crossing])
            learners = [index for index in last.crossing if index in learning]
            for index, gradient in receive(learners, Pause.FOR_GRADIENTS):
                lowering.give_gradient(index, gradient)
        else:
            lowering.report_loss()
            b.call(Pause.AT_LOSS)
        for after, before in pairwise(cuts):
            if after is not last:  # in line with the weight gradients, which may be deferred
                b.calls.append(Call(Pause.AT_CUT, (), {}, weight_gradient=True))
            inside = (index for index in learning if before.node <= index < after.node)
            lowering.backward_over(inside, after.use, blocks)
        if first.crossing:
            learners = [index for index in first.crossing if index in learning]
            self._send_all(b, True, [lowering.gradient(index) for index in learners])

    def _send_all(self, b: Builder, gradients: bool, values: Sequence[View]) -> None:
        b.call(self._send, gradients, b.tp_rank, b.tp_size, [b.packed(x) for x in values])

    def _send(self, gradients: bool, tp_rank: int, tp_size: int, values: list[Array]) -> None:
        """Copies, since the pass goes on to write over the values. The last slice is padded."""
        slices = [np.zeros(-(-value.size // tp_size), np.float32) for value in values]
        for own, value in zip(slices, values, strict=True):
            part = value.reshape(-1)[tp_rank * len(own) :][: len(own)]
            own[: len(part)] = part
        self._neighbours.send(gradients, slices)

    def _receive(self, gradients: bool, slices: list[Array]) -> None:
        rest = self._neighbours.receive(gradients)
        for own in slices:
            own[...], rest = np.split(rest, [len(own)])
