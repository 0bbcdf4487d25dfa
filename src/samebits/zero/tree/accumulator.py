"""Where backward writes: it adds a replica's micro-batches by the tree, as they come."""

from collections.abc import Callable

from samebits.arithmetic.kernels import Array
from samebits.arithmetic.tree import Span
from samebits.calls.gradients import Writer, add_sparse
from samebits.layout.assignment import MicroBatch
from samebits.layout.layout import Layout
from samebits.system.stopwatch import Stopwatch
from samebits.zero.tree.memory import TreeMemory
from samebits.zero.tree.shipments import Shipment, Shipments


class GradientAccumulator:
    """Takes one rank's gradients, and queues each bucket of a subtree once it is finished."""

    def __init__(self, layout: Layout, rank: int, memory: TreeMemory, clock: Stopwatch) -> None:
        self.buffers, self.space = memory.gradients[rank], memory.space
        self._queue = memory.queues[rank % layout.tp]
        self._clock = clock
        self._shipments: Shipments | None = None
        self.calls: dict[object, Callable[[], object]] = {}

    def begin(self, shipments: Shipments, steps: int) -> None:
        """Get ready for this worker's nth step. All that the last one shipped has arrived."""
        if shipments is not self._shipments:
            self._shipments, self._own, self._count = shipments, shipments.own, len(shipments.all)
            self.calls.clear()
        self._steps = steps
        self._head = 0
        self._in_ring: list[tuple[range, Shipment]] = []

    def for_micro_batch(self, micro_batch: MicroBatch) -> "MicroBatchAccumulator":
        return MicroBatchAccumulator(self, micro_batch)

    def place(self, bucket: int, micro_batch: MicroBatch) -> int:
        """Where the micro-batch writes this bucket. It may have to wait for room in the ring."""
        uses, sparse = self.space.buckets[bucket]
        if (level := self.space.level_of(micro_batch)) is not None:
            return level if sparse else self.buffers.at_level(level)
        shipment, _ = self._own[bucket, micro_batch.subtree]
        if sparse:  # Its size depends on the data, so each has a place of its own, before the ring.
            self._claim(range(-bucket - 1, -bucket), shipment)
            return self.buffers.levels
        size = self.space.size_of(bucket)
        start = self._head if self._head + size <= self.space.ring_size else 0
        self._head = start + size
        self._claim(range(start, self._head), shipment)
        return self.buffers.in_ring(start, uses[0])

    def _claim(self, room: range, shipment: Shipment) -> None:
        """Wait until what lay there has left."""
        kept = []
        for taken, earlier in self._in_ring:
            if taken.stop <= room.start or room.stop <= taken.start:
                kept.append((taken, earlier))
            elif not self._queue.is_released(earlier, self._steps):
                with self._clock.paused("buffer wait"):
                    self._queue.wait_for_release(earlier, self._steps)
        self._in_ring = [*kept, (room, shipment)]

    def finished(self, bucket: int, subtree: Span, place: int) -> None:
        self._queue.written(*self._own[bucket, subtree], place, self._count, self._steps)


class MicroBatchAccumulator:
    """The `Accumulator` of one micro-batch's backward pass."""

    def __init__(self, accumulator: GradientAccumulator, micro_batch: MicroBatch) -> None:
        self._accumulator, self._micro_batch = accumulator, micro_batch
        self._buffers, self._space = accumulator.buffers, accumulator.space
        self._addends = tuple(map(self._buffers.at_level, micro_batch.addends))
        self._bucket = self._place = -1

    def dense(self, use: int, writer: Writer) -> None:
        calls, key = self._accumulator.calls, (writer, self._place_of(use), self._addends)
        if key not in calls:
            addends = [self._buffers.dense(use, place) for place in self._addends]
            calls[key] = writer(self._buffers.dense(use, self._place), addends)
        calls[key]()
        self._done(use)

    def sparse(self, use: int, rows: Array, values: Array) -> None:
        everything = slice(0, 2**31 - 1)
        for level in self._micro_batch.addends:
            earlier = self._buffers.read_sparse(use, level, everything)
            rows, values = add_sparse(earlier, (rows, values), self._space.sums)
        self._buffers.write_sparse(use, self._place_of(use), rows, values)
        self._done(use)

    def _place_of(self, use: int) -> int:
        if (bucket := self._space.bucket_of[use]) != self._bucket:
            self._bucket, self._place = bucket, self._accumulator.place(bucket, self._micro_batch)
        return self._place

    def _done(self, use: int) -> None:
        if self._micro_batch.finishes and use == self._space.buckets[self._bucket].uses[-1]:
            self._accumulator.finished(self._bucket, self._micro_batch.subtree, self._place)
