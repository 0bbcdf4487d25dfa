"""The single-process trainer that every layout must equal. It knows no rank, shard or socket."""

import time
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samebits.arithmetic import kernels
from samebits.arithmetic.tree import Span
from samebits.data import Dataset
from samebits.errors import Diverged
from samebits.job import Job
from samebits.nn.scoring import Scorer
from samebits.optim import optimizer
from samebits.optim.optimizer import Floats
from samebits.runtime.program import Program, activation_bytes
from samebits.state import digest, held_out
from samebits.state.blocks import Block, blocks_of
from samebits.state.non_finite import naming_bad_data
from samebits.state.record import StepRecord
from samebits.tensor_parallel.group import Alone, Writer

_ACTIVATION_BYTES = 2 << 30


class Reference:
    """`arrays` holds each parameter's master weights and moments after `steps` steps."""

    def __init__(self, job: Job) -> None:
        self.job, self.spec, self.graph = job, job.spec, job.spec.graph
        self.blocks = blocks_of(self.graph)
        self.steps = 0
        self.arrays: dict[str, list[Floats]] = {}
        self._last: StepRecord | None = None
        self._working: dict[str, NDArray[Any]] = {}
        self._programs: dict[int, Program] = {}
        for info in self.graph.parameters:
            state = [
                np.zeros(info.shape, np.float32) for _ in range(optimizer.slots(job.spec, info))
            ]
            state[0][:] = job.initial_rows(info, 0, info.shape[0])
            self.arrays[info.name] = state
            self._working[info.name] = np.zeros(info.shape, np.uint16) if info.rounded else state[0]
        leaf_bytes = activation_bytes(self.graph, self.graph.leaf_rows, 1).own
        self._most_leaves = max(1, _ACTIVATION_BYTES // max(1, leaf_bytes))

    def step(self) -> StepRecord:
        started, step = time.perf_counter(), self.steps + 1
        loss, count, gradients = self.gradients(step)
        squares = optimizer.add_squares(
            optimizer.squares(gradient[block.start : block.stop])
            for name, gradient in gradients.items()
            for block in self.blocks[name]
        )
        self.check()
        with naming_bad_data(self.spec, self.job.data, step):
            decision = optimizer.decide(self.spec, step, loss, count, squares)
        for info in self.graph.parameters:
            if decision.finite and info.trainable:
                state, gradient = self.arrays[info.name], gradients[info.name]
                optimizer.update(self.spec, info, decision, state, gradient, None)
        self.steps, digest, seconds = step, self.digest(), time.perf_counter() - started
        self._last = StepRecord(
            step, decision.loss, decision.grad_norm, count, seconds, digest, not decision.finite
        )
        return self._last

    def check(self) -> None:
        """Raises Diverged unless the state still has the digest that the last step took."""
        if self._last and self._last.digest != self.digest():
            raise Diverged(
                f"The master weights or moments changed in memory after step {self._last.step}. No "
                "committed step or checkpoint holds the change. Test this machine's memory."
            )

    def gradients(self, step: int) -> tuple[np.float32, int, dict[str, Floats]]:
        """A step's summed loss, its count of targets, and the summed loss's gradients."""
        self._round_weights()
        gradients: dict[str, Floats] = {}
        with np.errstate(all="ignore"):
            loss, count, by_use = self._tree(step, Span(0, self.graph.leaves))
            for use, value in zip(self.graph.uses, by_use, strict=True):
                gradients[use.parameter] = gradients.get(use.parameter, np.float32(0)) + value
        return loss, count, gradients

    def evaluate(self, dataset: Dataset, batches: int) -> float:
        """The mean loss, without dropout, over the rows of the first `batches` batches."""
        self._round_weights()
        graph, parts = self.graph, []
        end = held_out.rows_used(graph, dataset, batches)
        most = min(self._most_leaves, graph.leaves) * graph.leaf_rows
        scorer_for = cache(lambda rows: Scorer(graph, rows, Alone(), self._working))
        for first in range(0, end, most):
            rows = Span(first, min(first + most, end))
            parts += held_out.score(scorer_for, dataset, rows, graph.leaf_rows)
        return held_out.add(parts).mean

    def state(self) -> list[tuple[Block, list[Floats]]]:
        """Every block, with its rows of the master weights and moments."""
        return [
            (block, [array[block.start : block.stop] for array in self.arrays[name]])
            for name, blocks in self.blocks.items()
            for block in blocks
        ]

    def digest(self) -> str:
        return digest.finish(digest.add(digest.block_lanes(*block) for block in self.state()))

    def _round_weights(self) -> None:
        for info in self.graph.parameters:
            if info.rounded:
                kernels.convert(self._working[info.name], self.arrays[info.name][0])

    def _tree(self, step: int, span: Span) -> tuple[np.float32, int, list[Floats]]:
        if span.size > self._most_leaves:
            left, right = (self._tree(step, half) for half in span.halves())
            for total, value in zip(left[2], right[2], strict=True):
                total += value
            return left[0] + right[0], left[1] + right[1], left[2]
        rows = span.size * self.graph.leaf_rows
        if rows not in self._programs:
            seed = self.spec.train.seed
            self._programs[rows] = Program(self.graph, rows, Alone(), self._working, seed)
        sink = _Dense([np.zeros_like(self.arrays[use.parameter][0]) for use in self.graph.uses])
        batch, first_row = self.job.batch(step, span), span.lo * self.graph.leaf_rows
        return *self._programs[rows].run(batch, step, first_row, sink), sink.values


class _Dense:
    """Takes each use's gradient as a whole array."""

    def __init__(self, values: list[Floats]) -> None:
        self.values = values

    def dense(self, use: int, writer: Writer) -> None:
        writer(self.values[use], ())()

    def sparse(self, use: int, rows: NDArray[np.int64], values: Floats) -> None:
        self.values[use][rows] = values
