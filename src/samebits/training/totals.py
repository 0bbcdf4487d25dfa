"""The vote: no rank learns a step's totals until every rank has handed in its part."""

from collections.abc import Sequence
from functools import reduce
from operator import add, or_

import msgspec
import numpy as np

from samebits.arithmetic import tree
from samebits.arithmetic.tree import Span
from samebits.errors import Refused
from samebits.layout.layout import Layout
from samebits.optim.optimizer import add_squares
from samebits.state import digest
from samebits.transport.mesh import Mesh
from samebits.zero.host_memory import HostMemory


class Totals(msgspec.Struct, frozen=True, array_like=True):
    """A part of the totals: one rank's, one host's, or everyone's.

    `subject` is what the voter thinks is being decided, and all must agree on it.
    """

    subject: str
    rank: int
    losses: tuple[tuple[Span, float], ...] = ()  # subtrees of the batch
    count: int = 0
    # An exact sum, of the gradient's squares or of held-out losses. It is too large for
    # MessagePack, so it is in decimal.
    squares: str | None = "0"
    flags: int = 0
    compute: dict[int, float] = {}  # each host's seconds in its passes, waits left out
    seconds: float = 0.0  # the longest that a rank took to get to this vote, waits included
    lanes: bytes = b""
    dissent: str = ""

    @property
    def loss(self) -> float:
        """The whole batch's summed loss, once every part is in."""
        ((_, loss),) = self.losses
        return loss


def merge(root: Span, ballots: Sequence[Totals]) -> Totals:
    """One ballot for all of these. Its size doesn't grow with their number, but for `compute`."""
    first = ballots[0]
    for ballot in ballots:
        if ballot.dissent:
            return ballot
        if ballot.subject != first.subject:
            dissent = (
                f"Rank {first.rank} is at {first.subject}, but rank {ballot.rank} is at "
                f"{ballot.subject}. Every rank must run the same job, and make the same calls."
            )
            return Totals(first.subject, first.rank, dissent=dissent)
    values = {span: np.float32(loss) for ballot in ballots for span, loss in ballot.losses}
    losses = []
    with np.errstate(all="ignore"):
        for node in tree.join(root, values):
            inside = {span: loss for span, loss in values.items() if node.lo <= span.lo < node.hi}
            losses.append((node, float(tree.fold(node, inside, add))))
    squares = add_squares(None if each.squares is None else int(each.squares) for each in ballots)
    compute: dict[int, float] = {}
    for ballot in ballots:
        compute |= {host: max(took, compute.get(host, 0)) for host, took in ballot.compute.items()}
    lanes = [np.frombuffer(ballot.lanes, "<u2") for ballot in ballots if ballot.lanes]
    return Totals(
        first.subject,
        first.rank,
        tuple(losses),
        sum(ballot.count for ballot in ballots),
        None if squares is None else str(squares),
        reduce(or_, (ballot.flags for ballot in ballots)),
        compute,
        max(ballot.seconds for ballot in ballots),
        digest.add(lanes).tobytes() if lanes else b"",
    )


class TotalsAllReduce:
    """A host's first rank merges its ranks' ballots, and rank 0 merges the hosts' and answers."""

    def __init__(self, layout: Layout, rank: int, memory: HostMemory, mesh: Mesh) -> None:
        self._rank, self._memory, self._mesh = rank, memory, mesh
        self._root = memory.even_shares.root
        self._slot = rank - layout.ranks_on(memory.host).start
        hosts = range(len(layout.ranks) if rank == 0 else 0)
        self._heads = [ranks[0] for host in hosts if (ranks := layout.ranks_on(host))][1:]
        self._rounds = 0

    def vote(self, ballot: Totals) -> Totals:
        """Everyone's total. Refused on every rank if they don't agree on the subject."""
        memory, spin = self._memory, self._mesh.spin
        self._rounds += 1
        self._write(self._slot, ballot)
        memory.ballots_in.arrive()
        if self._slot:
            memory.result_out.wait(0, self._rounds, spin)
            total = self._read(-1)
        else:
            memory.ballots_in.wait(0, self._rounds, spin)
            ballots = [self._read(slot) for slot in range(len(memory.ballots) - 1)]
            total = self._between_hosts(merge(self._root, ballots))
            self._write(-1, total)
            memory.result_out.arrive()
        if total.dissent:
            raise Refused(total.dissent)
        return total

    def _between_hosts(self, ours: Totals) -> Totals:
        mesh, number = self._mesh, self._rounds
        if self._rank:
            mesh.send(0, number, "ballot", [msgspec.msgpack.encode(ours)])
            return _decode(mesh.receive(0, number, "result").wait())
        if not self._heads:
            return ours
        arriving = [mesh.receive(head, number, "ballot") for head in self._heads]
        total = merge(self._root, [ours, *(_decode(each.wait()) for each in arriving)])
        encoded = msgspec.msgpack.encode(total)
        for sent in [mesh.send(head, number, "result", [encoded]) for head in self._heads]:
            sent.wait()
        return total

    def _write(self, slot: int, ballot: Totals) -> None:
        encoded = msgspec.msgpack.encode(ballot)
        framed = len(encoded).to_bytes(4, "little") + encoded
        self._memory.ballots[slot].data[: len(framed)] = framed

    def _read(self, slot: int) -> Totals:
        space = self._memory.ballots[slot].data
        return _decode(space[4 : 4 + int.from_bytes(space[:4], "little")])


def _decode(raw: bytes | bytearray | memoryview) -> Totals:
    return msgspec.msgpack.decode(raw, type=Totals)
