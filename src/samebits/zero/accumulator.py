"""Where backward writes: it adds a replica's micro-batches by the tree, as they come."""

from collections.abc import Callable

from samebits.arithmetic.kernels import Array
from samebits.layout.assignment import MicroBatch
from samebits.layout.layout import Layout
from samebits.runtime.gradients import Writer, add_sparse
from samebits.system.stopwatch import Stopwatch
from samebits.zero.buckets import UNREAD_BUCKETS
from samebits.zero.memory import ZeroMemory


class GradientAccumulator:
    """Takes one rank's gradients. In a step's last micro-batch, it signals each full bucket."""

    def __init__(self, layout: Layout, rank: int, memory: ZeroMemory, clock: Stopwatch) -> None:
        self._buffers = memory.gradients[rank]
        self._early = memory.early_written[rank % layout.tp]
        self._written = memory.gradients_written[rank % layout.tp]
        self._read = memory.gradients_read[rank % layout.tp]
        self._buckets = memory.buckets.buckets
        self._bucket_of = [index for index, each in enumerate(self._buckets) for _ in each.uses]
        self._place = memory.buckets.place
        self._clock = clock
        self._sums = memory.buckets.sums
        self._calls: dict[object, Callable[[], object]] = {}

    def begin(self, micro_batch: MicroBatch, steps: int) -> None:
        """Get ready for a micro-batch of this worker's nth step."""
        self._micro_batch = micro_batch
        self._steps = steps
        self._levels = (self._place(micro_batch), *micro_batch.addends)
        self._free = UNREAD_BUCKETS + 1

    def skip(self) -> None:
        """Sit a step out: this rank's replica has no leaves."""
        for bucket in range(len(self._buckets)):
            self._written.arrive(bucket)

    def skip_early(self) -> None:
        """This rank's replica has no subtree before its final one in this step."""
        for bucket in range(len(self._buckets)):
            self._early.arrive(bucket)

    def dense(self, use: int, writer: Writer) -> None:
        levels = self._levels
        # A bucket overlaps none of the UNREAD_BUCKETS before it, and owners read buckets in order.
        if levels[0] is None and (bucket := self._bucket_of[use]) >= self._free:
            with self._clock.paused():
                self._read.wait(bucket - UNREAD_BUCKETS - 1, self._steps)
            self._free = bucket + 1
        if (writer, levels) not in self._calls:
            out, *addends = (self._buffers.dense(use, level) for level in levels)
            self._calls[writer, levels] = writer(out, addends)
        self._calls[writer, levels]()
        self._done(use)

    def sparse(self, use: int, rows: Array, values: Array) -> None:
        everything = slice(0, 2**31 - 1)
        for level in self._micro_batch.addends:
            earlier = self._buffers.read_sparse(use, level, everything)
            rows, values = add_sparse(earlier, (rows, values), self._sums)
        self._buffers.write_sparse(use, self._micro_batch.level, rows, values)
        self._done(use)

    def _done(self, use: int) -> None:
        bucket = self._bucket_of[use]
        if use == self._buckets[bucket].uses[-1]:
            if self._micro_batch.last:
                self._written.arrive(bucket)
            elif self._micro_batch.last_early:
                self._early.arrive(bucket)
