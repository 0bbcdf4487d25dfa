"""A TP group that spans hosts. Its collectives are messages over TCP."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.calls.group import (
    LABEL_BYTES,
    Fill,
    check_labels,
    finishing_merges,
    padded_label,
    subtrees_by_rank,
)
from samebits.transport.mesh import Mesh


class MeshGroup:
    """A rank of a group that spans hosts. `ranks` are the group's global ranks, in order.

    Each rank finishes the whole of a sum of up to `small_bytes`, which saves a round trip.
    """

    def __init__(self, mesh: Mesh, ranks: Sequence[int], small_bytes: int = 0) -> None:
        self.size, self.index = len(ranks), list(ranks).index(mesh.rank)
        self._mesh, self._ranks = mesh, ranks
        self._small_bytes = small_bytes
        self._exchanges = 0

    def all_reduce(
        self, op: str, leaves: int, out: Array, fill: Fill, addends: Sequence[Array] = ()
    ) -> None:
        """A reduce-scatter of everyone's subtrees by rows, and then an all-gather of the rows."""
        label = padded_label(f"all_reduce {list(out.shape)} for {op}")
        result = _rows(out)
        subtrees = subtrees_by_rank(leaves, self.size)
        values = np.empty((len(subtrees[self.index]), *out.shape), np.float32)
        for span, value in zip(subtrees[self.index], values, strict=True):
            fill(span, value)
        edges = [rank * len(result) // self.size for rank in range(self.size + 1)]
        is_small = out.nbytes <= self._small_bytes
        shares = [slice(None) if is_small else slice(*each) for each in pairwise(edges)]
        received = self._exchange(label, [[_rows(x)[share] for x in values] for share in shares])
        rows = shares[self.index]
        terms = [
            term
            for data, spans in zip(received, subtrees, strict=True)
            for term in data.view(np.float32).reshape(len(spans), *result[rows].shape)
        ]
        terms += [_rows(addend)[rows] for addend in addends]
        if result[rows].size:
            kernels.add(result[rows], terms, finishing_merges(leaves, self.size, len(addends)))
        if is_small:
            return
        received = self._exchange(label, [[result[rows]]] * self.size)
        for share, data in zip(shares, received, strict=True):
            result[share] = data.view(out.dtype).reshape(result[share].shape)

    def all_gather(self, op: str, part: Array, out: Array) -> None:
        label = padded_label(f"all_gather {list(out.shape)} for {op}")
        received = self._exchange(label, [[np.ascontiguousarray(part)]] * self.size)
        for rank, data in enumerate(received):
            out[rank] = data.view(out.dtype).reshape(part.shape)

    def _exchange(self, label: bytes, outgoing: Sequence[Sequence[Array]]) -> list[Array]:
        """Send `outgoing[i]` to TP rank i, and give the bytes that each rank sent to this one."""
        self._exchanges += 1
        mesh = self._mesh
        tag = (self._exchanges, "group")
        others = [(i, peer) for i, peer in enumerate(self._ranks) if i != self.index]
        receives = [mesh.receive(peer, *tag) for _, peer in others]
        sends = [mesh.send(peer, *tag, [label, *outgoing[i]]) for i, peer in others]
        with mesh.timeline.tally("TP wait"):
            received = [transfer.wait() for transfer in receives]
            for transfer in sends:
                transfer.wait()
        own = bytearray().join([label, *(array.data for array in outgoing[self.index])])
        received.insert(self.index, own)
        check_labels([bytes(data[:LABEL_BYTES]) for data in received])
        return [np.frombuffer(data, np.uint8)[LABEL_BYTES:] for data in received]


def _rows(array: Array) -> Array:
    return array.reshape(-1, array.shape[-1]) if array.ndim != 2 else array
