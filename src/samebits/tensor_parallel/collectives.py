"""The two kinds of TP group: one that shares memory inside a host, and one that spans hosts."""

from collections.abc import Iterator, Sequence
from functools import cache
from itertools import pairwise

import numpy as np

from samebits.arithmetic import kernels
from samebits.errors import Refused
from samebits.system import shared
from samebits.tensor_parallel.group import (
    MOST_AHEAD,
    Array,
    Fill,
    finishing_merges,
    subtrees_by_member,
)
from samebits.transport.mesh import Mesh

LABEL_BYTES = 256


class GroupMemory:
    """What the members of one group on one host share. Make it before they fork."""

    def __init__(self, size: int) -> None:
        self.size = size
        self.activations = shared.Region()
        # Two sets, used in turn: a member can be one pass ahead of the slowest.
        self.labels = shared.array((2, size * LABEL_BYTES), np.uint8)
        self.gates = shared.Barriers([size] * MOST_AHEAD)
        self.claimed = shared.Counters(1)


class SharedGroup:
    """A member of a group inside one host. Its programs work in the group's memory directly."""

    def __init__(self, memory: GroupMemory, index: int, spin: bool = False) -> None:
        self.size, self.index = memory.size, index
        self._memory, self._spin = memory, spin
        self._labels = [labels.data for labels in memory.labels]
        self._turn = self._arrivals = self._waits = self._claimed = 0

    def memory(self, nbytes: int) -> Array:
        return self._memory.activations.array(nbytes, self.index, self.size)

    def arrive(self) -> None:
        self._memory.gates.arrive(self._arrivals % MOST_AHEAD)
        self._arrivals += 1

    def wait(self) -> None:
        rounds, gate = divmod(self._waits, MOST_AHEAD)
        self._memory.gates.wait(gate, rounds + 1, self._spin)
        self._waits += 1

    def claims(self, count: int) -> Iterator[int]:
        first = self._claimed + 1
        self._claimed += count + self.size  # every member also draws one number that is too large
        while (number := (self._memory.claimed.add(0) - first) % 2**32) < count:
            yield number

    def begin(self, label: str) -> None:
        labels, mine = self._labels[self._turn], _padded(label)
        self._turn ^= 1
        labels[self.index * LABEL_BYTES : (self.index + 1) * LABEL_BYTES] = mine
        self.arrive()
        self.wait()
        if (seen := labels.tobytes()) != mine * self.size:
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
        """Each member finishes some rows from everyone's subtrees, and hands them round."""
        label, result = _padded(f"reduce {list(out.shape)} for {op}"), _rows(out)
        subtrees = subtrees_by_member(leaves, self.size)
        values = np.empty((len(subtrees[self.index]), *out.shape), np.float32)
        for span, value in zip(subtrees[self.index], values, strict=True):
            fill(span, value)
        edges = [member * len(result) // self.size for member in range(self.size + 1)]
        shares = [slice(*each) for each in pairwise(edges)]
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
        received = self._exchange(label, [[result[rows]]] * self.size)
        for share, data in zip(shares, received, strict=True):
            result[share] = data.view(out.dtype).reshape(result[share].shape)

    def gather(self, op: str, part: Array, out: Array) -> None:
        label = _padded(f"gather {list(out.shape)} for {op}")
        received = self._exchange(label, [[np.ascontiguousarray(part)]] * self.size)
        for member, data in enumerate(received):
            out[member] = data.view(out.dtype).reshape(part.shape)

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


def _rows(array: Array) -> Array:
    return array.reshape(-1, array.shape[-1]) if array.ndim != 2 else array


@cache
def _padded(label: str) -> bytes:
    return label.encode()[:LABEL_BYTES].ljust(LABEL_BYTES)


def _check_labels(labels: list[bytes]) -> None:
    for member, label in enumerate(labels):
        if label != labels[0]:
            first, other = (text.decode(errors="replace").rstrip() for text in (labels[0], label))
            raise Refused(
                f"Ranks of one TP group called different collectives: member 0 called {first}, "
                f"and member {member} called {other}. Run the same code on every host."
            )
