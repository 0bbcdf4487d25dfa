"""The reduce-scatter of integer sums, bucket by bucket, while a host's last backward pass runs.

Each rank takes the rows of the owners that it stands in for, adds the host's replicas, and sends
one frame to each. A frame says how many leaves it has, so an owner needs no plan of who took which:
a bucket is whole when its leaves add up to the step's. A parameter with uses in several pipeline
stages is in a bucket of each, and its owner adds those totals.
"""

import math
import struct
import threading
from collections import defaultdict, deque
from itertools import chain
from typing import NamedTuple

import numpy as np

from samebits.arithmetic.kernels import Array
from samebits.layout.layout import Layout
from samebits.optim import clipping, noise, quanta
from samebits.spec import Spec
from samebits.store.checkpoints.sums import CODE_SLACK
from samebits.system.loop import Callback
from samebits.transport.frames import BadFrame
from samebits.transport.mesh import Mesh, Transfer
from samebits.zero.integer import coding, operations
from samebits.zero.integer.memory import WAITING_BYTES, IntegerMemory
from samebits.zero.memory import ZeroMemory
from samebits.zero.partition import Piece
from samebits.zero.sharded_optimizer import ShardedOptimizer

_LABEL = struct.Struct("<3I")  # the step, the bucket, and how many leaves
_OPERATION = "integer sums"
_MOST_COPIED_BYTES = 32 << 20  # of a rank's frames that wait for the link, without a delay


class Reduced(NamedTuple):
    """What an owner's rows of the gradient add to the step's totals."""

    squares: int | None
    coarsest: dict[str, float]  # quanta
    peaks: dict[str, float]  # in their place, for an earlier spec
    noises: dict[str, noise.Noise]


class _Total:
    """An owner's pieces of one bucket and step. Hold `changed` to touch it."""

    def __init__(self, pieces: list[Piece]) -> None:
        self.parts = [np.zeros(piece.shape, np.int32) for piece in pieces]
        self.leaves = 0
        self.changed = threading.Condition()

    def count(self, leaves: int) -> None:
        self.leaves += leaves
        self.changed.notify()


class IntegerReduceScatter:
    """One rank's part: `ship` as a relay for other hosts' owners, and `collect` as an owner."""

    def __init__(
        self,
        spec: Spec,
        layout: Layout,
        zero: ZeroMemory,
        memory: IntegerMemory,
        optimizer: ShardedOptimizer,
        mesh: Mesh,
    ) -> None:
        self._spec, self._tp, self._optimizer, self._mesh = spec, layout.tp, optimizer, mesh
        tp_rank = mesh.rank % layout.tp
        self._written, self._read = memory.written[tp_rank], memory.read[tp_rank]
        self._replicas = [memory.sums[rank] for rank in layout.dp_group_on(zero.host, tp_rank)]
        owners = [owner for owner in zero.relayed[mesh.rank] if owner % layout.tp == tp_rank]
        sums, self._bucket_of = zero.partition.sums, zero.partition.bucket_of
        self._relayed = {
            bucket: {owner: sums[bucket][owner] for owner in owners if owner in sums[bucket]}
            for bucket in zero.buckets.of_stage[zero.stage.number]
        }
        self._own = {at: each[mesh.rank] for at, each in enumerate(sums) if mesh.rank in each}
        self._in_flight = 1 + spec.train.delay
        self._totals = {
            (turn, bucket): _Total(pieces)
            for turn in range(self._in_flight)
            for bucket, pieces in self._own.items()
        }
        self._leaving: list[list[Transfer]] = [[] for _ in sums]
        self._copies: deque[tuple[Transfer, int]] = deque()  # with their bytes
        self._copied_bytes, self._room = 0, _MOST_COPIED_BYTES
        if spec.train.delay:  # The next step's passes need the accumulators, and must not wait.
            pieces = (x for each in self._relayed.values() for x in chain(*each.values()))
            self._room += WAITING_BYTES * sum(math.prod(piece.shape) for piece in pieces)
        self._encoder = coding.Encoder()
        self._steps = 0
        mesh.listen(_OPERATION, self._room_for)

    def ship(self, step: int) -> None:
        """Send each bucket once this host has finished it. For one thread, step after step."""
        self._steps += 1
        for bucket in self._relayed:
            self._written.wait(bucket, self._steps)
            with self._mesh.timeline.span("encode", step=step, bucket=bucket):
                self._ship_bucket(step, bucket)
            self._read.arrive(bucket)

    def collect(self, step: int, attempt: quanta.Try) -> Reduced:
        """Wait for the step's sums, and leave their values in the optimizer's gradients."""
        squares, coarsest, peaks, noises = [], {}, {}, {}
        counts = quanta.term_counts(self._spec, step)
        of_later_stages: dict[str, list[Array]] = defaultdict(list)
        for bucket, pieces in self._own.items():
            total = self._totals[step % self._in_flight, bucket]
            with total.changed:
                while total.leaves < self._spec.leaves(step):
                    total.changed.wait()
                for piece, sums in zip(pieces, total.parts, strict=True):
                    name = piece.info.name
                    if bucket != self._bucket_of[name]:
                        of_later_stages[name].append(sums)
                        continue
                    for more in of_later_stages[name]:
                        operations.add(sums, more)
                        more.fill(0)
                    gradient = self._optimizer.gradients.dense[name]
                    sizes = attempt.quanta(name, self._optimizer.quanta[name])
                    operations.scale(gradient, sums, sizes)
                    if self._spec.uncapped_sums:
                        coarsest[name] = float(sizes.max())
                        noises[name] = noise.of_rows(gradient, sizes, counts[name])
                    else:
                        peaks[name] = quanta.peak(gradient)
                    if recorder := self._optimizer.recorder:
                        recorder.add_sums(piece.blocks, sums)
                    sums.fill(0)
                total.leaves = 0
            squares.append(self._optimizer.squares(bucket))
        return Reduced(clipping.add_squares(squares), coarsest, peaks, noises)

    def _ship_bucket(self, step: int, bucket: int) -> None:
        if not (leaves := sum(int(each.leaves[bucket]) for each in self._replicas)):
            return
        for transfer in self._leaving[bucket]:  # so at most one gradient waits for the link
            transfer.wait()
        self._leaving[bucket].clear()
        label = _LABEL.pack(step, bucket, leaves)
        for owner, pieces in self._relayed[bucket].items():
            codes = self._encode(bucket, pieces)
            sent = self._mesh.send(owner, step, _OPERATION, [label, *codes, CODE_SLACK], bulk=True)
            self._leaving[bucket].append(sent)
            self._limit_copies(sent, sum(map(len, codes)))
        if total := self._totals.get((step % self._in_flight, bucket)):
            with total.changed:
                for piece, sums in zip(self._own[bucket], total.parts, strict=True):
                    for more in self._addends(bucket, piece):
                        operations.add(sums, more)
                total.count(leaves)

    def _limit_copies(self, sent: Transfer, nbytes: int) -> None:
        """Wait while too many copied bytes have yet to leave, since coding can outrun the link."""
        self._copies.append((sent, nbytes))
        self._copied_bytes += nbytes
        while self._copied_bytes > self._room and len(self._copies) > 1:
            oldest, size = self._copies.popleft()
            oldest.wait()
            self._copied_bytes -= size

    def _encode(self, bucket: int, pieces: list[Piece]) -> list[bytes]:
        """The codes of the host's sums of these pieces."""
        runs = (self._encoder.encode(*self._addends(bucket, piece)) for piece in pieces)
        return [code.tobytes() for each in runs for _, code in each]

    def _addends(self, bucket: int, piece: Piece) -> list[Array]:
        """The piece's sums in each of the host's replicas that took leaves."""
        rows, name = piece.local_rows(self._tp), piece.info.name
        return [each.of[name][rows] for each in self._replicas if each.leaves[bucket]]

    def _room_for(self, size: int) -> tuple[list[object], Callback]:
        frame = np.empty(size, np.uint8).data

        def arrived() -> None:
            try:
                self._take(frame)
            except (ValueError, struct.error) as error:
                raise BadFrame(f"it sent integer sums that don't fit: {error}") from None

        return [frame], arrived

    def _take(self, frame: memoryview) -> None:
        step, bucket, leaves = _LABEL.unpack_from(frame)
        if not (total := self._totals.get((step % self._in_flight, bucket))):
            raise ValueError(f"rank {self._mesh.rank} owns nothing in bucket {bucket}")
        with total.changed:
            if total.leaves + leaves > self._spec.leaves(step):
                raise ValueError(f"step {step} has fewer than {total.leaves + leaves} leaves")
            coding.add(total.parts, frame[_LABEL.size :])
            total.count(leaves)
