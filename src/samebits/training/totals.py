"""The all-reduce of a step's totals. No rank learns them until every rank has given its part."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import reduce
from operator import add, or_
from typing import TypeVar

import msgspec
import numpy as np

from samebits.arithmetic import tree
from samebits.arithmetic.tree import Span
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.layout.layout import Layout
from samebits.optim import noise
from samebits.optim.clipping import add_squares
from samebits.results import digest, metrics, worst_rows
from samebits.system import shared
from samebits.training.spot_checks import tally
from samebits.training.spot_checks.tally import Tally
from samebits.transport.mesh import Mesh, Transfer, sent_by

Key = TypeVar("Key")
NamedSums = dict[str, tuple[str | None, int]]

# Room for a rank's totals: a partial digest, its losses, times for each host, and an assignment.
ROOM = 8192
ROOM_A_HOST = 112
ROOM_A_REPLICA = 512
ROOM_A_NAME = 128  # and the name's own
ROOM_A_LEAF = 32  # for integer sums, whose losses come one by one

SAVE, STOP, TRIAL = 1, 2, 4  # the leader's orders, as flags in a step's totals
ABANDON = 32  # likewise. The two between are `IncrementWriter`'s.


class Balancing(msgspec.Struct, frozen=True, array_like=True):
    """What travels with the totals for `Rebalancing`. Nothing else reads it."""

    held: tuple[int, float] = (0, 0.0)  # what ranks had waiting for the link: see `Mesh.held`
    # Speeds, which hosts offer at the start and rank 0 answers with, and any new assignment.
    paces: dict[int, float] = {}
    byte: float = 0.0
    subtrees: tuple[tuple[Span, ...], ...] = ()
    whole_rows: dict[int, float] = {}  # each host's `compute`, had it left out no padding

    @staticmethod
    def merge(parts: Sequence["Balancing"]) -> "Balancing":
        held = sum(part.held[0] for part in parts), sum(part.held[1] for part in parts)
        paces = {host: pace for part in parts for host, pace in part.paces.items()}
        whole_rows = _largest(part.whole_rows for part in parts)
        return Balancing(held, paces, max(part.byte for part in parts), whole_rows=whole_rows)


class Totals(msgspec.Struct, frozen=True, array_like=True):
    """A part of the totals: one rank's, one host's, or everyone's.

    `subject` is what the rank thinks is being added up, and all must agree on it.
    """

    subject: str
    rank: int
    losses: tuple[tuple[Span, float], ...] = ()  # subtrees of the batch
    count: int = 0
    # The exact sum of the gradient's squares. It is too large for MessagePack, so it is in decimal.
    squares: str | None = "0"
    flags: int = 0
    compute: dict[int, float] = {}  # each host's seconds in forward and backward, waits left out
    seconds: float = 0.0  # the longest that a rank took to get to this point, waits included
    partial_digest: bytes = b""
    mismatch: str = ""
    balancing: Balancing = Balancing()
    named: NamedSums = {}  # the sums for metrics, layers' norms and held-out sets
    checks: Tally = Tally()
    rows: dict[int, int] = {}  # that each host computed
    peaks: dict[str, float] = {}  # for integer sums: see `optim.quanta`
    saturated: frozenset[str] = frozenset()
    term_peaks: dict[str, float] = {}
    coarsest: dict[str, float] = {}
    worst: worst_rows.Worst = ()
    stale: frozenset[str] = frozenset()  # in a load: parameters of which no host kept some rows
    feeder: int = 0  # the last rank that can call a feed's function
    fed: str = ""  # the hash of a step's rows, from that rank
    # In a load: the checksum of each host's kept working copies, and which of those seem whole.
    kept_copies: dict[int, int] = {}
    whole_copies: frozenset[int] = frozenset()
    readers: dict[str, frozenset[int]] = {}  # the hosts that read each `row_hash` for the step
    noises: dict[str, noise.Noise] = {}

    @property
    def exact_sum(self) -> int | None:
        return None if self.squares is None else int(self.squares)

    @property
    def sums(self) -> metrics.Sums:
        return {
            name: metrics.Total(None if units is None else int(units), count)
            for name, (units, count) in self.named.items()
        }

    @property
    def loss(self) -> float:
        """The whole batch's summed loss, once every part is in."""
        ((_, loss),) = self.losses
        return loss


Answer = Callable[[Totals], Totals]


def in_decimal(exact_sum: int | None) -> str | None:
    return None if exact_sum is None else str(exact_sum)


def named(parts: Iterable[tuple[str, metrics.Total]]) -> NamedSums:
    sums = metrics.add_by_name(parts)
    return {name: (in_decimal(units), count) for name, (units, count) in sums.items()}


def merge(root: Span, parts: Sequence[Totals]) -> Totals:
    """The sum of these parts. Its size doesn't grow with their number, but for `compute`."""
    first = parts[0]
    for part in parts:
        if part.mismatch:
            return part
        if part.subject != first.subject:
            mismatch = (
                f"Rank {first.rank} is at {first.subject}, but rank {part.rank} is at "
                f"{part.subject}. Every rank must run the same job, and make the same calls."
            )
            return Totals(first.subject, first.rank, mismatch=mismatch)
    values = {span: np.float32(loss) for part in parts for span, loss in part.losses}
    losses = []
    with np.errstate(all="ignore"):
        for node in tree.join(root, values):
            inside = {span: loss for span, loss in values.items() if node.lo <= span.lo < node.hi}
            losses.append((node, float(tree.fold(node, inside, add))))
    squares = add_squares(each.exact_sum for each in parts)
    digests = [part.partial_digest for part in parts if part.partial_digest]
    return Totals(
        first.subject,
        first.rank,
        tuple(losses),
        sum(part.count for part in parts),
        in_decimal(squares),
        reduce(or_, (part.flags for part in parts)),
        _largest(part.compute for part in parts),
        max(part.seconds for part in parts),
        digest.add_encoded(digests).tobytes() if digests else b"",
        balancing=Balancing.merge([part.balancing for part in parts]),
        named=named(item for part in parts for item in part.sums.items()),
        checks=tally.merge([part.checks for part in parts]),
        rows=_added(part.rows for part in parts),
        peaks=_largest(part.peaks for part in parts),
        saturated=frozenset(name for part in parts for name in part.saturated),
        term_peaks=_largest(part.term_peaks for part in parts),
        coarsest=_largest(part.coarsest for part in parts),
        noises=noise.add_by_name(item for part in parts for item in part.noises.items()),
        worst=worst_rows.merge(part.worst for part in parts),
        stale=frozenset(name for part in parts for name in part.stale),
        feeder=max(part.feeder for part in parts),
        fed=max(part.fed for part in parts),
        kept_copies=_added(part.kept_copies for part in parts),
        whole_copies=frozenset(host for part in parts for host in part.whole_copies),
        readers=_united(part.readers for part in parts),
    )


def _united(parts: Iterable[dict[str, frozenset[int]]]) -> dict[str, frozenset[int]]:
    total: dict[str, frozenset[int]] = {}
    for part in parts:
        total |= {key: hosts.union(total.get(key, ())) for key, hosts in part.items()}
    return total


def _added(parts: Iterable[dict[int, int]]) -> dict[int, int]:
    total = Counter[int]()
    for part in parts:
        total.update(part)
    return dict(total)


def _largest(parts: Iterable[dict[Key, float]]) -> dict[Key, float]:
    found: dict[Key, float] = {}
    for part in parts:
        found |= {key: max(value, found.get(key, 0)) for key, value in part.items()}
    return found


class TotalsMemory:
    """Shared by a host's ranks: a slot for each one's part, and a last slot for the result."""

    def __init__(self, graph: Graph, layout: Layout, host: int) -> None:
        room, names = ROOM + ROOM_A_HOST * len(layout.ranks), metrics.names(graph)
        names += [info.name for info in graph.parameters]  # if stale
        if layout.stack_levels is not None:
            room += ROOM_A_REPLICA * layout.replicas
        if graph.integer_sums:  # Each parameter has two sizes and its noise, and may saturate.
            names += [use.parameter for use in graph.uses] * 5
            room += ROOM_A_LEAF * graph.leaves
        room += sum(ROOM_A_NAME + len(name.encode()) for name in names)
        self.ranks, self.leaves = layout.ranks_on(host), graph.leaves
        self.parts_in, self.result_out = shared.Barriers([len(self.ranks)]), shared.Barriers([1])
        self._slots = shared.array((len(self.ranks) + 1, room), np.uint8)

    def write(self, slot: int, part: Totals) -> None:
        encoded = msgspec.msgpack.encode(part)
        framed = len(encoded).to_bytes(4, "little") + encoded
        self._slots[slot].data[: len(framed)] = framed

    def read(self, slot: int) -> Totals:
        space = self._slots[slot].data
        return _decode(space[4 : 4 + int.from_bytes(space[:4], "little")])


class TotalsAllReduce:
    """A host's first rank merges its ranks' parts, and rank 0 merges the hosts' and answers."""

    def __init__(self, layout: Layout, memory: TotalsMemory, mesh: Mesh, spin: bool) -> None:
        self._memory, self._mesh, self._spin = memory, mesh, spin
        self.root = Span(0, memory.leaves)
        self._slot = mesh.rank - memory.ranks.start
        self._heads: list[int] = []  # for rank 0, the first rank of every other host
        if mesh.rank == 0:
            self._heads = [
                layout.ranks_on(host)[0] for host in layout.hosts_after(layout.host_of(0))
            ]
        self._rounds = 0

    def all_reduce(self, part: Totals, answer: Answer = lambda total: total) -> Totals:
        """Everyone's total. Refused on every rank if they don't agree on the subject.

        Between hosts, rank 0 passes it through `answer` first.
        """
        memory, spin = self._memory, self._spin
        self._rounds += 1
        memory.write(self._slot, part)
        memory.parts_in.arrive()
        if self._slot:
            memory.result_out.wait(0, self._rounds, spin)
            total = memory.read(-1)
        else:
            memory.parts_in.wait(0, self._rounds, spin)
            parts = [memory.read(slot) for slot in range(len(memory.ranks))]
            total = self._between_hosts(merge(self.root, parts), answer)
            memory.write(-1, total)
            memory.result_out.arrive()
        if total.mismatch:
            raise Refused(total.mismatch)
        return total

    def _between_hosts(self, ours: Totals, answer: Answer) -> Totals:
        mesh, number = self._mesh, self._rounds
        if mesh.rank:
            mesh.send(0, number, "totals", [msgspec.msgpack.encode(ours)])
            return _received(0, mesh.receive(0, number, "result"))
        if not self._heads:
            return ours
        arriving = [mesh.receive(head, number, "totals") for head in self._heads]
        total = merge(self.root, [ours, *map(_received, self._heads, arriving)])
        total = total if total.mismatch else answer(total)
        encoded = msgspec.msgpack.encode(total)
        for sent in [mesh.send(head, number, "result", [encoded]) for head in self._heads]:
            sent.wait()
        return total


def _received(rank: int, transfer: Transfer) -> Totals:
    with sent_by(rank, "totals"):
        return _decode(transfer.wait())


def _decode(raw: bytes | bytearray | memoryview) -> Totals:
    return msgspec.msgpack.decode(raw, type=Totals)
