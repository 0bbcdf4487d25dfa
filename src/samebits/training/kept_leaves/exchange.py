"""A rank's part in using sealed sums: it agrees on them with the others, and takes in its rows."""

import math
import threading
from collections import Counter, defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from samebits.arithmetic.tree import Span
from samebits.errors import Unavailable
from samebits.graph.blocks import Block
from samebits.layout.layout import Layout
from samebits.spec import Spec
from samebits.system.loop import Callback
from samebits.training.host_memory import HostMemory
from samebits.training.kept_leaves import offers
from samebits.training.kept_leaves.offers import KeptStep, Offer
from samebits.training.totals import Totals, merge
from samebits.transport.frames import BadFrame
from samebits.transport.mesh import Mesh, sent_by
from samebits.zero.integer import parcels
from samebits.zero.integer.reduce_scatter import IntegerReduceScatter
from samebits.zero.partition import Piece

_NOTHING = KeptStep()


class KeptLeafDiffers(Unavailable):
    """A leaf has had two results. Any host of the last generation or of this may be the cause."""


class _Report(msgspec.Struct, frozen=True, array_like=True):
    """A rank's offers, and by step and parameter the hashes of the weights that it owns."""

    host: int
    offers: list[Offer]
    weights: dict[int, dict[int, int]]


class KeptLeaves:
    """Until `agree` is called, no step has any."""

    def __init__(
        self,
        spec: Spec,
        layout: Layout,
        memory: HostMemory,
        mesh: Mesh,
        reduce_scatter: IntegerReduceScatter,
    ) -> None:
        self._spec, self._layout, self._memory, self._mesh = spec, layout, memory, mesh
        self._reduce_scatter = reduce_scatter
        self._numbers = numbers = {info.name: at for at, info in enumerate(spec.graph.parameters)}
        self._owned = {numbers[x.info.name]: x for x in memory.partition.owned_by(mesh.rank)}
        self._steps: dict[int, KeptStep] = {}
        self._missing: dict[int, list[int]] = {}  # on rank 0, as are the results
        self._results: dict[int, list[Totals]] = {}
        self._added = Counter[int]()  # values of this rank's rows, by step
        self._changed = threading.Condition()
        mesh.listen("kept sums", self._room_for)

    def agree(self, loaded: int, blocks: Sequence[Sequence[Block]]) -> int:
        """For every rank, before its first pass. Returns the last step with sums of this host.

        Sums must have read the weights that the ranks have of their `blocks`, by parameter.
        """
        memory = self._memory
        is_first = self._mesh.rank == self._layout.ranks_on(memory.host).start
        weights = {}
        for step in range(loaded + 1, loaded + 2 + self._spec.train.delay):
            copy = memory.copies[memory.turn_of(step)]
            weights[step] = {
                self._numbers[run[0].parameter]: offers.weights_hash(copy, run) for run in blocks
            }
        ours = _Report(memory.host, [each.offer for each in memory.sealed if is_first], weights)
        self._steps = self._ask_rank_0(loaded, ours)
        used = (each.offer for each in memory.sealed if self._is_used(each.offer))
        return max((offer.step for offer in used), default=0)

    def forget(self, step: int) -> None:
        """The step's first try is over, and another has other quanta."""
        self._steps.pop(step, None)
        self._missing.pop(step, None)

    def finished(self) -> dict[int, int]:
        """How many leaves need no pass, by step."""
        return {step: len(kept.finished) for step, kept in self._steps.items()}

    def sources(self, step: int) -> tuple[offers.Source, ...]:
        return self._steps.get(step, _NOTHING).sources

    def missing(self, step: int) -> Sequence[int]:
        """For rank 0: the leaves to give out."""
        return self._missing.get(step, range(self._spec.leaves(step)))

    def terms(self, step: int, leaf: int) -> bytes:
        """A bit for each use whose term is kept, and so must not be added again."""
        return self._steps.get(step, _NOTHING).terms.get(leaf, b"")

    def require_same_inputs(self, step: int, leaf: int, inputs: int | None) -> None:
        """A stage's kept terms count only if other stages now send it what they did before."""
        stage = self._memory.stage.number
        before = self._steps.get(step, _NOTHING).inputs.get(stage, {}).get(leaf)
        if before and before[self._mesh.rank % self._layout.tp] != inputs:
            raise KeptLeafDiffers(
                f"Stage {stage} received other values for leaf {leaf} of step {step} than before "
                "the hosts changed. The step starts again without the sums that were kept."
            )

    def deliver(self) -> None:
        """Send this host's sums to the owners that this rank stands in for, and take its own."""
        memory, mesh = self._memory, self._mesh
        relayed = [
            piece for x in memory.relayed[mesh.rank] for piece in memory.partition.owned_by(x)
        ]
        by_name: dict[str, list[Piece]] = {}
        for piece in *relayed, *self._owned.values():
            by_name.setdefault(piece.info.name, []).append(piece)
        for parcel in (
            x for each in memory.sealed if self._is_used(each.offer) for x in each.parcels
        ):
            label = parcels.label_of(parcel)
            for piece in by_name.get(self._spec.graph.parameters[label.parameter].name, ()):
                if not _overlap(piece, label):
                    continue
                if piece.owner == mesh.rank:
                    self._take(parcel)
                else:
                    mesh.send(piece.owner, label.step, "kept sums", [parcel], bulk=True)

    def wait_for_sums(self, step: int) -> None:
        if kept := self._steps.get(step):
            sizes = (kept.copies.get(at, 0) * math.prod(x.shape) for at, x in self._owned.items())
            expected = sum(sizes)
            with self._changed:
                self._changed.wait_for(lambda: self._added[step] == expected)

    def with_results(self, step: int, part: Totals) -> Totals:
        """Rank 0's part of the totals also has the kept leaves' losses, metrics and flags."""
        if results := self._results.pop(step, None):
            return merge(Span(0, self._spec.leaves(step)), [part, *results])
        return part

    def _is_used(self, offer: Offer) -> bool:
        return offer.source in self.sources(offer.step)

    def _ask_rank_0(self, loaded: int, ours: _Report) -> dict[int, KeptStep]:
        """Reports go up through each host's first rank, and the answer comes back the same way."""
        layout, mesh = self._layout, self._mesh
        first, *others = layout.ranks_on(self._memory.host)
        above, below = (0, others) if mesh.rank == first else (first, [])
        if mesh.rank == 0:
            below += [layout.ranks_on(host).start for host in layout.hosts_after(self._memory.host)]
        reports = [ours]
        for rank in below:
            with sent_by(rank, "offers"):
                frame = mesh.receive(rank, loaded, "offers").wait()
                reports += msgspec.msgpack.decode(frame, type=list[_Report])
        if mesh.rank == 0:
            steps = self._choose(reports)
        else:
            mesh.send(above, loaded, "offers", [msgspec.msgpack.encode(reports)])
            with sent_by(above, "kept leaves"):
                frame = mesh.receive(above, loaded, "kept leaves").wait()
                steps = msgspec.msgpack.decode(frame, type=dict[int, KeptStep])
        encoded = msgspec.msgpack.encode(steps)
        for rank in below:
            mesh.send(rank, loaded, "kept leaves", [encoded])
        return steps

    def _choose(self, reports: list[_Report]) -> dict[int, KeptStep]:
        steps, leaf_rows = {}, self._spec.graph.leaf_rows
        holders = {x.source: each.host for each in reports for x in each.offers}
        for step in reports[0].weights:
            weights = Counter[int]()
            for report in reports:
                weights.update(report.weights.get(step))
            offered = (offer for each in reports for offer in each.offers if offer.step == step)
            if not (used := offers.usable(offered, weights)):
                continue
            steps[step] = kept = offers.combine(used, len(self._spec.graph.uses))
            self._missing[step] = sorted(set(range(self._spec.leaves(step))) - kept.finished)
            self._results[step] = _results(step, used, kept.finished)
            self._results[step].append(_work(step, used, kept.finished, holders, leaf_rows))
        return steps

    def _room_for(self, size: int) -> tuple[list[object], Callback]:
        parcel = np.empty(size, np.uint8).data

        def arrived() -> None:
            try:
                self._take(parcel)
            except ValueError as error:
                raise BadFrame(f"it sent kept sums that don't fit: {error}") from None

        return [parcel], arrived

    def _take(self, parcel: memoryview) -> None:
        label, values = parcels.unpack(parcel)
        piece = self._owned.get(label.parameter)
        if not piece or not (ours := _overlap(piece, label)):
            raise ValueError(f"rank {self._mesh.rank} owns none of a parcel's values")
        values = values[ours.start - label.start : ours.stop - label.start]
        self._reduce_scatter.add_kept(label.step, piece, ours.start - _flat(piece).start, values)
        with self._changed:
            self._added[label.step] += len(values)
            self._changed.notify()


def _results(step: int, used: Sequence[Offer], finished: frozenset[int]) -> list[Totals]:
    """Parts of the step's totals: one with the flags, and one for each finished leaf."""
    saturated = frozenset(name for offer in used for name in offer.saturated)
    parts = [Totals(f"step {step}", 0, saturated=saturated)]
    parts += [Totals(f"step {step}", 0, term_peaks=offer.term_peaks) for offer in used]
    results = {leaf: result for offer in used for leaf, result in offer.passed.items() if result}
    for leaf in finished:
        result = results[leaf]
        losses = ((Span(leaf, leaf + 1), result.loss),)
        parts.append(
            Totals(
                f"step {step}", 0, losses, result.targets, named=result.named, worst=result.worst
            )
        )
    return parts


def _work(
    step: int,
    used: Sequence[Offer],
    finished: frozenset[int],
    holders: dict[offers.Source, int],
    leaf_rows: int,
) -> Totals:
    """Each host's rows and seconds. A leaf that passed a stage twice counts for the later pass."""
    rows, seconds = Counter[int](), defaultdict[int, float](float)
    counted = defaultdict[int, set[int]](set)  # by stage
    for offer in used:  # the newest first
        if leaves := (offer.passed.keys() & finished) - counted[offer.stage]:
            counted[offer.stage] |= leaves
            rows[holders[offer.source]] += len(leaves) * leaf_rows
            seconds[holders[offer.source]] += offer.seconds * len(leaves) / len(offer.passed)
    return Totals(f"step {step}", 0, kept_rows=dict(rows), kept_compute=dict(seconds))


def _flat(piece: Piece) -> range:
    """A piece's places in the flattened parameter."""
    width = math.prod(piece.info.shape[1:])
    return range(piece.rows.start * width, piece.rows.stop * width)


def _overlap(piece: Piece, label: parcels.Label) -> range:
    owned = _flat(piece)
    return range(max(owned.start, label.start), min(owned.stop, label.start + label.size))
