"""Which rank owns each block, and which rank stands in for an owner on every other host."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate, pairwise
from operator import mul
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from samebits.errors import Refused
from samebits.graph.blocks import BlockRun, blocks_of
from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo
from samebits.layout.layout import Layout
from samebits.zero.buckets import Buckets

# An owner checks, updates and digests this much at a time, which stays in the last-level cache.
# With less, Python's time for each stretch outweighs the gain from a nearer cache.
STRETCH_ELEMENTS = 1 << 17


class Piece(NamedTuple):
    """Consecutive blocks of one parameter that have one owner."""

    info: ParameterInfo
    owner: int
    blocks: BlockRun

    @property
    def rows(self) -> slice:
        return self.blocks.rows

    @property
    def shape(self) -> tuple[int, ...]:
        return (self.rows.stop - self.rows.start, *self.info.shape[1:])

    def local_rows(self, tp: int) -> slice:
        """The same rows, counted within the slice that the owner's `tp_rank` holds."""
        first = self.owner % tp * (self.info.shape[0] // tp) if self.info.split else 0
        return slice(self.rows.start - first, self.rows.stop - first)

    def within(self, start: int, stop: int) -> slice:
        """Rows of the parameter, counted from this piece's first."""
        return slice(start - self.rows.start, stop - self.rows.start)

    def stretches(self) -> list["Piece"]:
        """The piece, cut into the short runs of blocks that each have a checksum."""
        largest = max(block.stop - block.start for block in self.blocks)
        count = max(1, STRETCH_ELEMENTS // (largest * math.prod(self.info.shape[1:])))
        starts = range(0, len(self.blocks), count)
        return [self._replace(blocks=self.blocks[at : at + count]) for at in starts]


class Partition:
    """Every block's owner. Its data-parallel group always computes the block's gradient.

    `runs[b][rank]` is what `rank` owns of the parameters whose gradients bucket b finishes. There
    is one more entry than there are buckets, for the frozen parameters.

    `sums[b][rank]` has the pieces whose sums leave for `rank` with bucket b. They are the same,
    except that a parameter with uses in several pipeline stages leaves each of them.
    """

    def __init__(self, graph: Graph, layout: Layout, buckets: Buckets) -> None:
        self._layout = layout
        self._stages = buckets.stages
        self._loads = [0] * layout.size
        blocks = blocks_of(graph)
        frozen = len(buckets.buckets)
        self.bucket_of = {info.name: frozen for info in graph.parameters} | {
            graph.uses[use].parameter: index
            for index, bucket in enumerate(buckets.buckets)
            for use in bucket.uses
        }
        self.runs: list[dict[int, dict[str, Piece]]] = [{} for _ in range(frozen + 1)]
        self._numbers = {info.name: number for number, info in enumerate(graph.parameters)}
        for stage in self._stages:
            for number, index in enumerate((*buckets.of_stage[stage.number], frozen)):
                infos = [info for info in stage.owned if self.bucket_of[info.name] == index]
                for tp_rank, group_blocks in enumerate(self._by_tp_rank(infos, blocks)):
                    owners = in_seat_order(layout, stage.ranks[tp_rank :: layout.tp], number)
                    for piece in self._cut(group_blocks, owners):
                        self.runs[index].setdefault(piece.owner, {})[piece.info.name] = piece
        pieces = [piece for runs in self.runs for run in runs.values() for piece in run.values()]
        check_owners(blocks, pieces)
        self.owning_hosts: dict[str, set[int]] = {name: set() for name in blocks}
        for piece in pieces:
            self.owning_hosts[piece.info.name].add(layout.host_of(piece.owner))
        self.sums: list[dict[int, list[Piece]]] = [{} for _ in range(frozen)]
        for finishing in map(buckets.finishing, self._stages):
            for piece in pieces:
                if (bucket := finishing.get(piece.info.name)) is not None:
                    self.sums[bucket].setdefault(piece.owner, []).append(piece)

    def _by_tp_rank(
        self, infos: Sequence[ParameterInfo], blocks: Mapping[str, BlockRun]
    ) -> list[list[tuple[ParameterInfo, BlockRun]]]:
        """A block goes with the `tp_rank` in whose equal part of the rows it begins."""
        tp = self._layout.tp
        found: list[list[tuple[ParameterInfo, BlockRun]]] = [[] for _ in range(tp)]
        for info in infos:
            # Every group has all of an unsplit parameter's gradient, so they take turns.
            shift = 0 if info.split else self._numbers[info.name]
            whole, rows = blocks[info.name], info.shape[0]
            edges = [bisect_left(whole, at * rows, key=lambda x: x.start * tp) for at in range(tp)]
            for part, (lo, hi) in enumerate(pairwise([*edges, len(whole)])):
                found[(part + shift) % tp].append((info, whole[lo:hi]))
        return found

    def _cut(
        self, group_blocks: Sequence[tuple[ParameterInfo, BlockRun]], owners: Sequence[int]
    ) -> Iterable[Piece]:
        """One run of consecutive blocks for each owner, sized to even out their totals so far.

        The blocks lie end to end, and each goes to the owner in whose share its middle is. Places
        along them count half elements, so that a middle is a whole number.
        """
        widths = [math.prod(info.shape[1:]) for info, _ in group_blocks]
        rows = [run.rows.stop - run.rows.start for _, run in group_blocks]
        if not (total := sum(map(mul, widths, rows))):
            return
        goal = -(-(total + sum(self._loads[owner] for owner in owners)) // len(owners))
        wanted = list(accumulate(max(0, goal - self._loads[owner]) for owner in owners))
        ends = [-(-2 * total * each // wanted[-1]) for each in wanted]
        place = 0
        for (info, rest), width in zip(group_blocks, widths, strict=True):
            while rest:
                at = bisect_right(ends, place + _middle(rest, 0) * width)
                row = rest.rows.start + (ends[at] - place) // (2 * width)
                count = rest.place_of(min(row, rest.rows.stop - 1))
                if place + _middle(rest, count) * width < ends[at]:
                    count += 1
                piece = Piece(info, owners[at], rest[:count])
                yield piece
                self._loads[piece.owner] += math.prod(piece.shape)
                place += 2 * math.prod(piece.shape)
                rest = rest[count:]

    def owned_by(self, rank: int) -> list[Piece]:
        return [piece for runs in self.runs for piece in runs.get(rank, {}).values()]

    def piece(self, parameter: str, owner: int) -> Piece | None:
        return self.runs[self.bucket_of[parameter]].get(owner, {}).get(parameter)

    def needed_on(self, host: int, bucket: int, owner: int) -> list[Piece]:
        """The owner's pieces in that bucket whose weights some rank on `host` reads."""
        layout = self._layout
        has_slice = bool(layout.dp_group_on(host, owner % layout.tp))
        pieces = self.runs[bucket].get(owner, {}).values() if layout.ranks[host] else ()
        held = self._stages[layout.stage_of(host)].segment.parameters
        return [x for x in pieces if x.info.name in held and (has_slice or not x.info.split)]


def in_seat_order(layout: Layout, ranks: Sequence[int], bucket: int) -> Sequence[int]:
    """The order in which these ranks own a bucket's blocks. Each bucket shuffles the hosts' seats.

    A lost host's blocks go to its neighbours. With other neighbours in each bucket, many hosts
    share the work of loading them, and no survivor has to move all that it owns.
    """
    if not layout.seats:
        return ranks
    order = [xxh3_64_intdigest(str(seat).encode(), bucket) for seat in layout.seats]
    return sorted(layout.owners_among(ranks), key=lambda rank: order[layout.host_of(rank)])


def _middle(run: BlockRun, at: int) -> int:
    """How many half rows the middle of one of its blocks is from the run's start."""
    block = run[at]
    first: int = run.rows.start
    return block.start + block.stop - 2 * first


def relay_for(layout: Layout, owner: int, host: int) -> int:
    """The rank that sends the gradients of `host` to `owner`, and takes its weights in.

    Between equal hosts it is the rank in the owner's position, so a rank has one peer a host.
    """
    tp_rank = owner % layout.tp
    position = layout.dp_group_on(layout.host_of(owner), tp_rank).index(owner)
    ranks = layout.dp_group_on(host, tp_rank) or layout.ranks_on(host)
    return ranks[position % len(ranks)]


def check_owners(blocks: Mapping[str, BlockRun], pieces: Iterable[Piece]) -> None:
    """Refuse unless every block has exactly one owner."""
    owned = dict.fromkeys(blocks, 0)  # of each parameter's blocks, from the first on
    last_owner: dict[str, int] = {}
    for piece in sorted(pieces, key=lambda piece: piece.rows.start):
        name, first = piece.info.name, piece.blocks[0].index
        if first < owned[name]:
            raise Refused(
                f"Block {first} of {name} has two owners, "
                f"ranks {last_owner[name]} and {piece.owner}. It must have exactly one."
            )
        if first == owned[name]:
            owned[name] += len(piece.blocks)
            last_owner[name] = piece.owner
    for name, count in owned.items():
        if count < len(blocks[name]):
            raise Refused(f"Block {count} of {name} has no owner. It must have exactly one.")
