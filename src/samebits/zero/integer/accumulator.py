"""Where backward writes for integer sums: each leaf's gradient is rounded, and added to one sum."""

import math
from collections.abc import Callable, Mapping
from functools import partial

from samebits.arithmetic.kernels import Array
from samebits.arithmetic.oracle import Rounding
from samebits.calls.gradients import Writer
from samebits.calls.row_blocks import row_blocks, shorter_products
from samebits.graph.graph import Graph
from samebits.layout.layout import Layout
from samebits.optim import quanta
from samebits.spec import Spec
from samebits.system.stopwatch import Stopwatch
from samebits.zero.integer import terms
from samebits.zero.integer.memory import IntegerMemory, Sums
from samebits.zero.memory import ZeroMemory


class IntegerAccumulator:
    """Takes one rank's leaves of a step, and tells its host of each bucket that is finished."""

    def __init__(
        self,
        spec: Spec,
        layout: Layout,
        rank: int,
        zero: ZeroMemory,
        memory: IntegerMemory,
        clock: Stopwatch,
    ) -> None:
        self._spec = spec
        graph = spec.graph
        self._uses, self._caps, self._clock = graph.uses, quanta.caps(graph), clock
        self._sums, tp_rank = memory.sums[rank], rank % layout.tp
        self._written, self._read = memory.written[tp_rank], memory.read[tp_rank]
        self._buckets, self._bucket_of = zero.buckets, zero.buckets.finishing(zero.stage)
        self._own_buckets = zero.buckets.of_stage[zero.stage.number]
        self._rows: dict[str, slice] = {}  # this rank's, of all that have quanta
        for info in graph.parameters:
            if info.name in self._sums.of:
                count = len(self._sums.of[info.name])
                start = tp_rank * count if info.split else 0
                self._rows[info.name] = slice(start, start + count)
        self._offset, self._flags = self._sums.offset, self._sums.flags
        self._calls: dict[tuple[Writer, bool, int], list[Callable[[], object]]] = {}
        self._steps = 0

    def begin_step(self, step: int, sizes: Mapping[str, Array], attempt: quanta.Try) -> None:
        """`sizes` has each row's quantum in the working copy, where it arrives with the row."""
        self._steps += 1
        self._of_state, self._attempt, self._leaves = sizes, attempt, 0
        self._offsets = quanta.Offsets(self._spec, step)
        self._quanta: dict[str, Array] = {}  # of this rank's rows, once it has touched them
        self._unfinished = self._own_buckets.start  # the first such bucket
        for flags in self._flags.values():
            flags.fill(0)

    def begin_leaf(self, leaf: int, is_last: Callable[[], bool]) -> None:
        """`is_last` is asked as late as possible, since its answer may come from another host."""
        self._leaves += 1
        self._offset_of = partial(self._offsets.of, leaf=leaf)
        self._is_last = is_last

    def dense(self, use: int, writer: Writer) -> None:
        name = self._uses[use].parameter
        first, sizes = self._touch(name), self._quanta[name]
        key = writer, first, sizes.ctypes.data  # steps take turns with their copies of the quanta
        if key not in self._calls:
            self._calls[key] = self._bind(name, writer, self._rounding(name, first))
        self._offset[0] = self._offset_of(use)
        for call in self._calls[key]:
            call()
        self._done(use)

    def sparse(self, use: int, rows: Array, values: Array) -> None:
        name = self._uses[use].parameter
        sums = self._sums.of[name]
        if self._touch(name):
            sums.fill(0)
        some = sums[rows]
        self._offset[0] = self._offset_of(use)
        terms.round_touched(some, rows, values, self._rounding(name, first=False))
        sums[rows] = some
        self._done(use)

    def end_step(self) -> dict[str, int]:
        """Returns the flags of each parameter that has any."""
        while self._unfinished in self._own_buckets:  # all of them, after no leaves
            self._finish_bucket()
        return self._sums.raised_flags()

    def _bind(self, name: str, writer: Writer, rounding: Rounding) -> list[Callable[[], object]]:
        sums, scratch = self._sums.of[name], self._sums.scratch
        parts = terms.rounded(writer, sums.shape, sums.__getitem__, rounding, scratch, len(sums))
        return [call for part in parts for call in part.calls]

    def _rounding(self, name: str, first: bool) -> Rounding:
        flags, sizes = self._flags[name], self._quanta[name]
        return Rounding(flags, sizes, self._offset, self._caps[name], first)

    def _touch(self, name: str) -> bool:
        """Whether this is the step's first write to a parameter's sums."""
        if name in self._quanta:
            return False
        sizes = self._of_state[name][self._rows[name]]
        if name in self._attempt.floors:
            self._sums.raised[name][:] = self._attempt.quanta(name, sizes)
            sizes = self._sums.raised[name]
        self._quanta[name] = sizes
        self._wait_until_read(self._bucket_of[name])
        return True

    def _done(self, use: int) -> None:
        if use != self._buckets.buckets[self._buckets.bucket_of[use]].uses[-1]:
            return
        with self._clock.paused("claim wait"):
            last = self._is_last()
        if last:
            self._finish_bucket()

    def _finish_bucket(self) -> None:
        bucket = self._unfinished
        self._wait_until_read(bucket)
        self._sums.leaves[bucket] = self._leaves
        self._written.arrive(bucket)
        self._unfinished += 1

    def _wait_until_read(self, bucket: int) -> None:
        """Waits until the last step's sums of this bucket have been coded."""
        with self._clock.paused("buffer wait"):
            self._read.wait(bucket, self._steps - 1)


class PeakFinder:
    """Takes one leaf's gradient, and keeps only each parameter's largest magnitude."""

    def __init__(self, graph: Graph, sums: Sums) -> None:
        self._uses, self._sums = graph.uses, sums
        self.peaks: dict[str, float] = {}

    def dense(self, use: int, writer: Writer) -> None:
        shape = self._sums.of[self._uses[use].parameter].shape
        if math.prod(shape) <= len(self._sums.scratch):
            gradient = self._scratch(shape)
            writer(gradient, ())()
            self._note(use, gradient)
            return
        if not (blocks := row_blocks(writer.gradient)):
            raise TypeError(f"the scratch is too small for {self._uses[use].parameter}'s gradient")
        for block in blocks:
            for each in block.before:
                each.bind()()
            for product in shorter_products(block.product, len(self._sums.scratch) // shape[1]):
                gradient = self._scratch((len(product.args[0]), shape[1]))
                product.bind(gradient)()
                self._note(use, gradient)

    def sparse(self, use: int, rows: Array, values: Array) -> None:
        self._note(use, values)

    def _scratch(self, shape: tuple[int, ...]) -> Array:
        return self._sums.scratch[: math.prod(shape)].reshape(shape)

    def _note(self, use: int, gradient: Array) -> None:
        name = self._uses[use].parameter
        self.peaks[name] = max(self.peaks.get(name, 0.0), quanta.peak(gradient))
