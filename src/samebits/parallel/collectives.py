"""The TP group's collectives: over shared memory inside a host, and over the mesh across hosts.

They only move bytes and call the tree. Each member computes the subtrees that cover its leaves,
and whoever finishes a part of the result adds the same subtrees by the same schedule.
"""

from collections.abc import Sequence
from functools import cache

import numpy as np
from numpy.typing import DTypeLike

from samebits.arithmetic import kernels, tree
from samebits.arithmetic.tree import Span
from samebits.errors import Refused
from samebits.nn.group import Array, Fill
from samebits.nn.nodes import Shape
from samebits.transport import shared
from samebits.transport.mesh import Mesh

LABEL_BYTES = 256
# While a member would read no more than this, each adds the whole result, and saves a wait.
DIRECT_BYTES = 256 << 10


class GroupMemory:
    """What the members of one group on one host share. Make it before they fork.

    `nbytes` is the size of the largest result, and `leaves` the number of leaves of a sum.
    """

    def __init__(self, size: int, nbytes: int, leaves: int) -> None:
        self.size = size
        subtrees = sum(map(len, _subtrees(leaves, size)))
        room = -(-nbytes // 64) * 64
        # There are two of each, used in turn: a member can be one collective ahead of the slowest.
        self.labels = shared.array((2, size, LABEL_BYTES), np.uint8)
        self.slots = shared.array((2, subtrees, room), np.uint8)
        self.barrier = shared.Barrier(size)


class SharedGroup:
    """A member of a group inside one host. Products are written straight into shared memory."""

    def __init__(self, memory: GroupMemory, index: int, spin: bool = False) -> None:
        self.size, self.index = memory.size, index
        self._memory, self._spin = memory, spin
        self._labels = [memoryview(labels.reshape(-1)) for labels in memory.labels]
        self._views: dict[tuple[object, ...], list[Array]] = {}
        self._turn = 0

    def reduce(
        self, op: str, leaves: int, out: Array, fill: Fill, addends: Sequence[Array] = ()
    ) -> None:
        values = self._share("reduce", op, leaves, out.shape, fill)
        if self.size == 2 or len(values) * out.nbytes <= DIRECT_BYTES:
            _finish(out, leaves, self.size, values, addends)
            return
        # Each member finishes some rows, in place of the first value, and then all copy the whole.
        rows = _own_rows(out, self.size, self.index)
        values = [_rows(value) for value in values]
        parts = [value[rows] for value in values]
        _finish(parts[0], leaves, self.size, parts, [_rows(addend)[rows] for addend in addends])
        self._memory.barrier.wait(self._spin)
        _rows(out)[...] = values[0]

    def scatter(
        self, op: str, leaves: int, out: Array, fill: Fill, addends: Sequence[Array] = ()
    ) -> None:
        values = self._share("scatter", op, leaves, (self.size * len(out), *out.shape[1:]), fill)
        rows = slice(self.index * len(out), (self.index + 1) * len(out))
        _finish(out, leaves, self.size, [value[rows] for value in values], addends)

    def gather(self, op: str, part: Array, out: Array) -> None:
        whole = self._slots(out.shape, out.dtype)[0]
        whole[self.index] = part
        self._meet(_label("gather", op, out.shape))
        out[...] = whole

    def _share(self, kind: str, op: str, leaves: int, shape: Shape, fill: Fill) -> list[Array]:
        """The values of all members' subtrees, once each has filled in its own."""
        values = self._slots(shape, np.float32)[: len(_schedule(leaves, self.size, 0))]
        mine, first = _own_subtrees(leaves, self.size, self.index)
        for at, span in enumerate(mine, first):
            fill(span, values[at])
        self._meet(_label(kind, op, shape))
        return values

    def _slots(self, shape: Shape, dtype: DTypeLike) -> list[Array]:
        key = self._turn, shape, dtype
        if key not in self._views:
            slots = self._memory.slots[self._turn]
            self._views[key] = [np.ndarray(shape, dtype, slot) for slot in slots]
        return self._views[key]

    def _meet(self, label: bytes) -> None:
        labels = self._labels[self._turn]
        self._turn ^= 1
        labels[self.index * LABEL_BYTES : (self.index + 1) * LABEL_BYTES] = label
        self._memory.barrier.wait(self._spin)
        if (seen := labels.tobytes()) != label * self.size:
            _check_labels([seen[at : at + LABEL_BYTES] for at in range(0, len(seen), LABEL_BYTES)])


class MeshGroup:
    """A member of a group that spans hosts. `ranks` are its members' ranks, in order."""

    def __init__(self, mesh: Mesh, ranks: Sequence[int]) -> None:
        self.size, self.index = len(ranks), list(ranks).index(mesh.rank)
        self._mesh, self._ranks = mesh, ranks
        self._exchanges = 0

    def reduce(
        self, op: str, leaves: int, out: Array, fill: Fill, addends: Sequence[Array] = ()
    ) -> None:
        label, result = _label("reduce", op, out.shape), _rows(out)
        shares = [_own_rows(out, self.size, member) for member in range(self.size)]
        values = [_rows(value) for value in self._fill(leaves, out.shape, fill)]
        rows, outgoing = shares[self.index], [[one[share] for one in values] for share in shares]
        self._add(label, leaves, result[rows], outgoing, [_rows(one)[rows] for one in addends])
        received = self._exchange(label, [[result[rows]]] * self.size)
        for share, data in zip(shares, received, strict=True):
            result[share] = data.view(out.dtype).reshape(result[share].shape)

    def scatter(
        self, op: str, leaves: int, out: Array, fill: Fill, addends: Sequence[Array] = ()
    ) -> None:
        shape = (self.size * len(out), *out.shape[1:])
        pieces = [np.split(value, self.size) for value in self._fill(leaves, shape, fill)]
        outgoing = list(zip(*pieces, strict=True))
        self._add(_label("scatter", op, shape), leaves, out, outgoing, addends)

    def gather(self, op: str, part: Array, out: Array) -> None:
        label = _label("gather", op, out.shape)
        received = self._exchange(label, [[np.ascontiguousarray(part)]] * self.size)
        for member, data in enumerate(received):
            out[member] = data.view(out.dtype).reshape(part.shape)

    def _fill(self, leaves: int, shape: Shape, fill: Fill) -> list[Array]:
        values = {
            span: np.empty(shape, np.float32) for span in _subtrees(leaves, self.size)[self.index]
        }
        for span, value in values.items():
            fill(span, value)
        return list(values.values())

    def _add(
        self,
        label: bytes,
        leaves: int,
        out: Array,
        outgoing: Sequence[Sequence[Array]],
        addends: Sequence[Array],
    ) -> None:
        """Send each member its part of our subtrees, and finish our part of everyone's."""
        received = zip(self._exchange(label, outgoing), _subtrees(leaves, self.size), strict=True)
        parts = [
            part
            for data, spans in received
            for part in data.view(np.float32).reshape(len(spans), *out.shape)
        ]
        _finish(out, leaves, self.size, parts, addends)

    def _exchange(self, label: bytes, outgoing: Sequence[Sequence[Array]]) -> list[Array]:
        """Send `outgoing[i]` to member i, and give the bytes that each member sent to this one."""
        self._exchanges += 1
        mesh, tag = self._mesh, (self._exchanges, "group")
        others = [(member, rank) for member, rank in enumerate(self._ranks) if member != self.index]
        receives = [mesh.receive(rank, *tag) for _, rank in others]
        sends = [mesh.send(rank, *tag, [label, *outgoing[member]]) for member, rank in others]
        received = [transfer.wait() for transfer in receives]
        for transfer in sends:
            transfer.wait()
        received.insert(
            self.index, bytearray().join([label, *(a.data for a in outgoing[self.index])])
        )
        _check_labels([bytes(data[:LABEL_BYTES]) for data in received])
        return [np.frombuffer(data, np.uint8)[LABEL_BYTES:] for data in received]


@cache
def _subtrees(leaves: int, size: int) -> list[list[Span]]:
    """For each member, the subtrees that hold its leaves."""
    return [
        tree.cover(Span(0, leaves), Span(member * leaves // size, (member + 1) * leaves // size))
        for member in range(size)
    ]


@cache
def _own_subtrees(leaves: int, size: int, index: int) -> tuple[list[Span], int]:
    """One member's subtrees, and how many come before them."""
    subtrees = _subtrees(leaves, size)
    return subtrees[index], sum(map(len, subtrees[:index]))


@cache
def _schedule(leaves: int, size: int, addends: int) -> tuple[int, ...]:
    spans = [span for spans in _subtrees(leaves, size) for span in spans]
    return tree.merges(Span(0, leaves), spans) + (1,) * addends


def _finish(
    out: Array, leaves: int, size: int, values: Sequence[Array], addends: Sequence[Array]
) -> None:
    if out.size:
        kernels.add(out, [*values, *addends], _schedule(leaves, size, len(addends)))


def _rows(array: Array) -> Array:
    return array.reshape(-1, array.shape[-1]) if array.ndim != 2 else array


def _own_rows(out: Array, size: int, index: int) -> slice:
    rows = len(_rows(out))
    return slice(index * rows // size, (index + 1) * rows // size)


@cache
def _label(kind: str, op: str, shape: Shape) -> bytes:
    return f"{kind} {list(shape)} for {op}".encode()[:LABEL_BYTES].ljust(LABEL_BYTES)


def _check_labels(labels: list[bytes]) -> None:
    for member, label in enumerate(labels):
        if label != labels[0]:
            first, other = (text.decode(errors="replace").rstrip() for text in (labels[0], label))
            raise Refused(
                f"Ranks of one TP group called different collectives: member 0 called {first}, "
                f"and member {member} called {other}. Run the same code on every host."
            )
