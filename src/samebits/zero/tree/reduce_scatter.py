"""The reduce-scatter of the gradients to their owners, bucket by bucket, while backward runs.

As soon as a host has finished a bucket of a subtree (see `shipments`), each of its ranks takes the
rows of the owners that it stands in for, adds the host's parts, and sends them. A frame names its
bucket and subtree, so an owner (see `owner_sums`) needs no plan of who computes what.

A frame is a label, and then the owner's rows of each use in the bucket. An embedding's has only the
rows that were looked up: their numbers, and then their values. Between machines, dense rows are
packed (see `exponents`).
"""

import itertools
import math
import struct
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from samebits.arithmetic import kernels, tree
from samebits.arithmetic.kernels import Array, Call
from samebits.arithmetic.tree import Span
from samebits.calls.gradients import Sparse, add_sparse
from samebits.graph.graph import Graph
from samebits.layout.layout import Layout
from samebits.system.loop import Callback
from samebits.transport.frames import BadFrame
from samebits.transport.mesh import Mesh
from samebits.zero.memory import ZeroMemory
from samebits.zero.partition import Piece
from samebits.zero.sharded_optimizer import ShardedOptimizer
from samebits.zero.tree import exponents
from samebits.zero.tree.memory import TreeMemory
from samebits.zero.tree.owner_sums import OwnerSums, Value
from samebits.zero.tree.shipments import Shipment, Shipments

_LABEL = struct.Struct("<3I")  # the bucket, and the subtree's first leaf and end
Places = tuple[int, ...]  # where each part of a shipment lies, in its rank's buffers


class _Frame(NamedTuple):
    owner: int
    merges: list[Call]  # to make before it is sent
    buffers: list[Array]
    packs: bool


class ReduceScatter:
    """One rank's part in moving gradients: as a relay for other hosts' owners, and as an owner."""

    def __init__(
        self,
        graph: Graph,
        layout: Layout,
        rank: int,
        zero: ZeroMemory,
        memory: TreeMemory,
        optimizer: ShardedOptimizer,
        mesh: Mesh,
    ) -> None:
        self._rank, self._tp, self._memory, self._mesh = rank, layout.tp, memory, mesh
        self._space = memory.space
        self._queue = memory.queues[rank % layout.tp]

        def pieces(uses: range, owner: int) -> list[tuple[int, Piece]]:
            found = ((use, zero.partition.piece(graph.uses[use].parameter, owner)) for use in uses)
            return [(use, piece) for use, piece in found if piece]

        owners = [owner for owner in zero.relayed[rank] if owner % layout.tp == rank % layout.tp]
        self._relayed = [
            {owner: owned for owner in owners if (owned := pieces(bucket.uses, owner))}
            for bucket in self._space.buckets
        ]
        own = [pieces(bucket.uses, rank) for bucket in self._space.buckets]
        self._sums = OwnerSums(Span(0, graph.leaves), self._space, own, optimizer)
        self._shipments: Shipments | None = None
        self._bound: dict[tuple[int, Places], tuple[list[_Frame], Callable[[], None]]] = {}
        self._packer, self._unpacker = exponents.Packer(), exponents.Unpacker()
        fresh = partial(np.empty, dtype=np.uint8)
        mesh.listen("gradients", partial(self._room_for, self._sums.pool.take, self._dense))
        mesh.listen(
            "packed gradients", partial(self._room_for, self._sums.pool.take, self._unpacked)
        )
        mesh.listen("sparse gradients", partial(self._room_for, fresh, self._sparse))

    def expect(self, leaves: int) -> None:
        """The next step's tree. A peer may send of it as soon as it has this step's totals."""
        self._sums.root = Span(0, leaves)

    def run(self, shipments: Shipments, step: int, steps: int) -> int | None:
        """Finish this rank's gradients for `step`, its nth, and return their sum of squares."""
        if shipments is not self._shipments:
            self._shipments, self._bound = shipments, {}
        for shipment, places in self._queue.read(shipments, steps):
            release = partial(self._queue.release, shipment, steps)
            if self._space.buckets[shipment.bucket].sparse:
                self._ship_sparse(shipment, places, step)
                release()
            else:
                self._ship_dense(shipment, places, step, release)
        return self._sums.wait(self._mesh)

    def _ship_dense(self, shipment: Shipment, places: Places, step: int, release: Callback) -> None:
        """Frames leave from where backward wrote them, which is free once the last has gone."""
        if (key := (shipment.number, places)) not in self._bound:
            self._bound[key] = self._frames(shipment, places), self._own_rows(shipment, places)
        frames, keep_own_rows = self._bound[key]
        label, count = _LABEL.pack(shipment.bucket, *shipment.node), itertools.count()

        def done() -> None:
            if next(count) == len(frames):
                release()

        for owner, merges, buffers, packs in frames:
            for merge in merges:
                merge()
            op = "packed gradients" if packs else "gradients"
            parts = self._packer.pack(buffers) if packs else buffers
            self._mesh.send(owner, step, op, [label, *parts], bulk=True, then=done)
        keep_own_rows()
        done()

    def _parts(self, shipment: Shipment, places: Places, use: int, piece: Piece) -> list[Array]:
        buffers, rows = self._memory.gradients, piece.local_rows(self._tp)
        return [
            buffers[part.rank].dense(use, place)[rows].reshape(-1)
            for part, place in zip(shipment.parts, places, strict=True)
        ]

    def _frames(self, shipment: Shipment, places: Places) -> list[_Frame]:
        """No other rank reads an owner's rows, so their sum, and then its packing, can overwrite
        the first part's."""
        frames, merges = [], _merges(shipment)
        for owner, pieces in self._relayed[shipment.bucket].items():
            elements = sum(math.prod(piece.shape) for _, piece in pieces)
            packs = not self._mesh.loopback and elements >= exponents.LEAST_ELEMENTS
            frames.append(frame := _Frame(owner, [], [], packs))
            for use, piece in pieces:
                parts = self._parts(shipment, places, use, piece)
                if len(parts) > 1:
                    frame.merges.append(kernels.add.bind(parts[0], parts, merges, self._space.sums))
                frame.buffers.append(parts[0])
        return frames

    def _own_rows(self, shipment: Shipment, places: Places) -> Callable[[], None]:
        """What takes this rank's own rows of a dense shipment to its sums."""
        bucket, sums, merges = shipment.bucket, self._sums, _merges(shipment)
        if not (targets := sums.targets.get(bucket)):
            return lambda: None
        terms = [(each, self._parts(shipment, places, each.use, each.piece)) for each in targets]

        def as_a_subtree() -> None:
            value = sums.room_for(bucket)
            for target, parts in terms:
                kernels.add(value[target.within], parts, merges, self._space.sums)
            sums.add(bucket, shipment.node, value)

        if shipment.node != sums.root or any(each.after is not None for each in targets):
            return as_a_subtree
        calls = []
        for target, parts in terms:
            out = sums.gradients.dense[target.piece.info.name]
            if not np.may_share_memory(out, parts[0]):  # or backward has summed it in place
                calls.append(kernels.add.bind(out.reshape(-1), parts, merges, self._space.sums))

        def as_the_whole_sum() -> None:
            for call in calls:
                call()
            sums.written(bucket)

        return as_the_whole_sum

    def _ship_sparse(self, shipment: Shipment, places: Places, step: int) -> None:
        label = _LABEL.pack(shipment.bucket, *shipment.node)
        for owner, ((use, piece),) in self._relayed[shipment.bucket].items():
            rows, values = self._sparse_sum(shipment, places, use, piece)
            packed = values.copy() if self._space.dtype == values.dtype else kernels.to_bf16(values)
            self._mesh.send(owner, step, "sparse gradients", [label, rows, packed], bulk=True)
        for target in self._sums.targets.get(shipment.bucket, ()):
            rows, values = self._sparse_sum(shipment, places, target.use, target.piece)
            self._sums.add(shipment.bucket, shipment.node, (rows, values.copy()))

    def _sparse_sum(self, shipment: Shipment, places: Places, use: int, piece: Piece) -> Sparse:
        buffers, owned = self._memory.gradients, piece.local_rows(self._tp)
        parts = {
            part.leaves: buffers[part.rank].read_sparse(use, place, owned)
            for part, place in zip(shipment.parts, places, strict=True)
        }
        if len(parts) == 1:
            ((rows, values),) = parts.values()
        else:
            with np.errstate(all="ignore"):  # what isn't finite is for the step's totals to report
                add = partial(add_sparse, sums=self._space.sums)
                rows, values = tree.fold(shipment.node, parts, add)
        return rows.astype(np.int32), values

    def _room_for(
        self, allocate: Callable[[int], Array], decode: Callable[[int, Array], Value], size: int
    ) -> tuple[list[object], Callback]:
        """Where a frame of `size` bytes goes, and what takes it from there."""
        if size < _LABEL.size:
            raise BadFrame(f"it sent gradients in a frame of only {size} bytes")
        label, data = bytearray(_LABEL.size), allocate(size - _LABEL.size)

        def arrived() -> None:
            bucket, *node = _LABEL.unpack(label)
            try:
                if bucket not in self._sums.targets:
                    raise ValueError(f"rank {self._rank} owns nothing in bucket {bucket}")
                self._sums.add(bucket, Span(*node), decode(bucket, data))
            except ValueError as error:
                raise BadFrame(f"it sent gradients that don't fit: {error}") from None

        return [label, data], arrived

    def _dense(self, bucket: int, data: Array) -> Value:
        if len(data) != (expected := self._sums.nbytes(bucket)):
            raise ValueError(f"bucket {bucket} takes {expected} bytes, and not {len(data)}")
        return data.view(self._space.dtype)

    def _unpacked(self, bucket: int, data: Array) -> Value:
        value = self._sums.room_for(bucket)
        self._unpacker.unpack(data.data, [value[x.within] for x in self._sums.targets[bucket]])
        self._sums.pool.give(data)
        return value

    def _sparse(self, bucket: int, data: Array) -> Value:
        row, dtype = self._sums.targets[bucket][0].piece.shape[1:], self._space.dtype
        count = len(data) // (4 + math.prod(row) * dtype.itemsize)
        rows, values = data[: 4 * count].view(np.int32), data[4 * count :].view(dtype)
        if dtype != np.float32:
            values = kernels.widened(values)
        return rows, values.reshape(count, *row)


def _merges(shipment: Shipment) -> tuple[int, ...]:
    return tree.merges(shipment.node, [part.leaves for part in shipment.parts])
