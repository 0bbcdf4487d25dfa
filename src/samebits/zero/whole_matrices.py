"""Muon's one part that needs whole matrices, between the reduce-scatter and the sharded update.

Each matrix has a **home** host, and the homes divide the arithmetic. Owners send their rows of the
step's direction there in bfloat16, through their relays, and get the same rows back orthogonalized.
At the home all ranks take tiles from one list, so one large matrix keeps them all busy.
"""

import copy
import heapq
import math
from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping, Sequence, Set
from functools import partial
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from samebits.arithmetic.kernels import BF16, Array
from samebits.graph.graph import Graph
from samebits.graph.nodes import padded_size
from samebits.layout.layout import Layout
from samebits.layout.stages import Stage
from samebits.optim import newton_schulz, optimizer
from samebits.optim.matrices import Matrix, matrices_of
from samebits.optim.newton_schulz import Phase
from samebits.spec import Spec
from samebits.system import shared
from samebits.system.shared import Barriers, Counters
from samebits.transport.mesh import Mesh
from samebits.zero.held_directions import HeldDirections
from samebits.zero.memory import ZeroMemory
from samebits.zero.partition import Piece, relay_for

TILE_HEIGHT = 128  # for one thread. See journal/muon.md.
_TILES_A_RANK = 3  # that are ready at once, so that nobody waits for the end of a phase
_SWAPS_TRIED = 16  # for each matrix

Matrices = list[Matrix]


def homes(
    spec: Spec, layout: Layout, stages: Sequence[Stage], but: Set[str] = frozenset()
) -> list[Matrices]:
    """Each host's matrices, which are of those that its pipeline stage owns, `but` for some."""
    found: dict[int, Matrices] = {}
    for stage in stages:
        cores = [layout.ranks[host] * layout.threads[host] for host in stage.hosts]
        weights = (x for x in stage.owned if optimizer.is_muon(spec, x) and x.name not in but)
        matrices = [each for info in weights for each in matrices_of(spec.graph, info)]
        found.update(zip(stage.hosts, _divide(matrices, cores), strict=True))
    return [found.get(host, []) for host in range(len(layout.ranks))]


def queues(matrices: Matrices, layout: Layout, host: int) -> list[Matrices]:
    """A host works on the first matrix of every queue at once. Each queue has its scratch."""
    if not matrices:
        return []
    tiles = max(
        len(newton_schulz.upper_tiles(matrix.shape, _height(layout, host))) for matrix in matrices
    )
    wanted = 1 + _TILES_A_RANK * (layout.ranks[host] - 1) // tiles
    return _divide(matrices, [1] * min(wanted, len(matrices)))


def home_bytes(matrices: Matrices, layout: Layout, host: int) -> int:
    """The size of a `MatrixMemory`."""
    scratch = sum(map(_scratch_elements, queues(matrices, layout, host)))
    return 2 * (sum(math.prod(matrix.shape) for matrix in matrices) + scratch)


def _scratch_elements(queue: Matrices) -> int:
    """In whole cache lines."""
    return padded_size(max(newton_schulz.scratch_elements(matrix.shape) for matrix in queue), 32)


def _height(layout: Layout, host: int) -> int:
    return TILE_HEIGHT * layout.threads[host]


def _divide(matrices: Matrices, speeds: Sequence[int]) -> list[Matrices]:
    """Deals out the matrices, costliest first, each to whoever would be free first."""
    found: list[Matrices] = [[] for _ in speeds]
    busy = sorted((0.0, -speed, taker) for taker, speed in enumerate(speeds) if speed)
    for matrix in sorted(matrices, key=lambda matrix: -newton_schulz.flops(matrix.shape)):
        seconds, order, taker = busy[0]
        found[taker].append(matrix)
        seconds += newton_schulz.flops(matrix.shape) / speeds[taker]
        heapq.heapreplace(busy, (seconds, order, taker))
    return found


def _swap_away_from_owners(
    by_host: list[Matrices], hosts: Sequence[int], owners: Mapping[str, Set[int]]
) -> None:
    """Homes swap matrices of one shape, so that no loss takes both rows and their directions."""
    places = defaultdict(list)
    for host in hosts:
        for at, matrix in enumerate(by_host[host]):
            places[matrix.shape].append((at, host))
    for alike in map(sorted, places.values()):
        for number, (at, host) in enumerate(alike):
            for offset in range(1, _SWAPS_TRIED + 1):
                there, other = alike[(number + offset) % len(alike)]
                ours, theirs = by_host[host][at], by_host[other][there]
                if host not in owners[ours.parameter]:
                    break
                if other not in owners[ours.parameter] and host not in owners[theirs.parameter]:
                    by_host[host][at], by_host[other][there] = theirs, ours


class _Part(NamedTuple):
    """The rows of a matrix that one rank owns."""

    matrix: Matrix
    owner: int
    rows: slice  # of the matrix
    within: slice  # of the owner's piece of the parameter


def _parts(graph: Graph, pieces: Iterable[Piece]) -> list[_Part]:
    """The pieces, cut where one expert's matrix ends and the next begins."""
    found = []
    for piece in pieces:
        for matrix in matrices_of(graph, piece.info):
            start = max(piece.rows.start, matrix.start)
            stop = min(piece.rows.stop, matrix.rows.stop)
            if start < stop:
                rows = slice(start - matrix.start, stop - matrix.start)
                found.append(_Part(matrix, piece.owner, rows, piece.within(start, stop)))
    return found


class _Progress(NamedTuple):
    """Which matrices have `arrived`, the tiles `claimed`, and each queue's `finished` ones."""

    arrived: Barriers
    claimed: Counters
    finished: Counters

    @staticmethod
    def of(most_matrices: int) -> "_Progress":
        return _Progress(Barriers([0] * most_matrices), Counters(1), Counters(most_matrices + 1))


class MatrixMemory:
    """What a host's ranks share for the matrices whose home it is."""

    def __init__(self, spec: Spec, layout: Layout, zero: ZeroMemory, held: HeldDirections) -> None:
        self.graph, self.held = spec.graph, held
        self.operands = optimizer.muon_format(spec)
        self._spec, self._layout, self._host = spec, layout, zero.host
        self._partition, self._stages = zero.partition, zero.buckets.stages
        by_host = homes(spec, layout, self._stages)
        for stage in self._stages:
            _swap_away_from_owners(by_host, stage.hosts, zero.partition.owning_hosts)
        self.nbytes = 2 * sum(math.prod(matrix.shape) for matrix in by_host[zero.host])
        self._region = shared.Region(home_bytes(by_host[zero.host], layout, zero.host))
        self._for_a_load = _Progress.of(sum(map(len, by_host)))
        self._arrange(by_host, self._region.expected, _Progress.of(len(by_host[zero.host])))

    def without(self, parameters: Set[str]) -> "MatrixMemory":
        """The same memory, with new homes that divide the other matrices evenly.

        Every rank of the job may ask for this once, in a load, and must name the same parameters.
        """
        other, by_host = copy.copy(self), homes(self._spec, self._layout, self._stages, parameters)
        room = self._region.array(home_bytes(by_host[self._host], self._layout, self._host))
        other._arrange(by_host, room, self._for_a_load)
        return other

    def _arrange(self, by_host: list[Matrices], room: Array, progress: _Progress) -> None:
        spec, partition, own = self._spec, self._partition, by_host[self._host]
        self.parameters = {matrix.parameter for each in by_host for matrix in each}
        self.homes = {matrix.name: host for host, each in enumerate(by_host) for matrix in each}
        self.numbers = {matrix.name: number for number, matrix in enumerate(own)}
        self.queues = queues(own, self._layout, self._host)
        self.space = room.view(BF16)
        sizes = [*map(_scratch_elements, self.queues), *(math.prod(x.shape) for x in own)]
        places = np.split(self.space, list(accumulate(sizes)))[:-1]
        self.scratch = places[: len(self.queues)]
        self.matrices = {
            matrix.name: place.reshape(matrix.shape)
            for matrix, place in zip(own, places[len(self.queues) :], strict=True)
        }
        self.parts: dict[str, list[_Part]] = defaultdict(list)  # of each matrix here
        for name in dict.fromkeys(matrix.parameter for matrix in own):
            runs = partition.runs[partition.bucket_of[name]].values()
            for part in _parts(spec.graph, (run[name] for run in runs if name in run)):
                if part.matrix.name in self.matrices:
                    self.parts[part.matrix.name].append(part)
        self.arrived = progress.arrived.with_parties([len(self.parts[x.name]) for x in own])
        self.claimed, self.finished = progress.claimed, progress.finished


class _Turn(NamedTuple):
    """A phase, and how many of its queue's tiles come before it in a step."""

    progress: float  # the part of its queue's arithmetic that comes before it
    queue: int
    before: int
    name: str
    phase: Phase


class WholeMatrices:
    """One rank's part: as an owner, as a relay, and as one of its host's workers on tiles."""

    def __init__(
        self, layout: Layout, zero: ZeroMemory, memory: MatrixMemory, mesh: Mesh, spin: bool
    ) -> None:
        self._memory, self._mesh, self._spin = memory, mesh, spin
        self._layout, self._zero = layout, zero
        self._rounds = self._step = 0
        self._ranks = layout.ranks_on(zero.host)
        self._turns: list[_Turn] = []
        self._totals: list[int] = []  # each queue's tiles in a step
        self._ends: dict[str, tuple[int, int]] = {}  # a matrix's queue, and the tiles up to its end
        for queue in range(len(memory.queues)):
            self._add_queue(queue, _height(layout, zero.host))
        self._turns.sort(key=lambda turn: turn[:3])
        self._starts = list(accumulate((len(turn.phase.tiles) for turn in self._turns), initial=0))

        order = dict.fromkeys(turn.name for turn in self._turns)
        rank, relayed = mesh.rank, set(zero.relayed[mesh.rank])
        self._relayed = {
            name: found
            for name in order
            if (found := [each for each in memory.parts[name] if each.owner in relayed])
        }
        self._relays = {host: relay_for(layout, rank, host) for host in {*memory.homes.values()}}
        self._rows: dict[str, Array] = {}  # this rank's, of each parameter
        self._parts: dict[str, list[_Part]] = {}
        pieces = (x for x in zero.partition.owned_by(rank) if x.info.name in memory.parameters)
        by_piece = [(piece, _parts(memory.graph, [piece])) for piece in pieces]
        # Homes begin with their costliest matrices.
        by_piece.sort(key=lambda each: -newton_schulz.flops(each[1][0].matrix.shape))
        for piece, parts in by_piece:
            in_place = len(parts) == 1 and parts[0].matrix.name in memory.matrices
            rows = self._at_home(parts[0]) if in_place else np.empty(piece.shape, BF16)
            self._rows[piece.info.name], self._parts[piece.info.name] = rows, parts
        self._returning: dict[str, list[Callable[[], object]]] = {}

    def _add_queue(self, queue: int, height: int) -> None:
        memory, tiles, flops = self._memory, 0, 0
        phases = [
            (matrix.name, phase)
            for matrix in memory.queues[queue]
            for layer in matrix.layers(memory.matrices[matrix.name])
            for phase in newton_schulz.phases(layer, memory.scratch[queue], height, memory.operands)
        ]
        total = sum(phase.flops for _, phase in phases)
        for name, phase in phases:
            self._turns.append(_Turn(flops / total, queue, tiles, name, phase))
            tiles, flops = tiles + len(phase.tiles), flops + phase.flops
            self._ends[name] = queue, tiles
        self._totals.append(tiles)

    def without(self, parameters: Set[str]) -> "WholeMatrices":
        """For the other matrices alone, as in `MatrixMemory.without`."""
        memory = self._memory.without(parameters)
        return WholeMatrices(self._layout, self._zero, memory, self._mesh, self._spin)

    def run(self, step: int, write_direction: Callable[[str, Array], None]) -> None:
        """Send this rank's rows home, and work until this host's matrices have all left again."""
        memory, mesh = self._memory, self._mesh
        if not self._rounds:
            shared.will_use(memory.space, self._ranks.index(mesh.rank), len(self._ranks))
        self._rounds += 1
        self._step = step
        unsent = deque(self._relayed)
        for name in unsent:
            arrive = partial(memory.arrived.arrive, memory.numbers[name])
            for each in self._relayed[name]:
                mesh.receive(each.owner, step, f"direction {name}", [self._at_home(each)], arrive)
        for parameter, rows in self._rows.items():
            write_direction(parameter, rows)
            parts = self._parts[parameter]
            self._returning[parameter] = [self._send_home(x, rows[x.within], step) for x in parts]
        while self._compute_a_tile():
            while unsent and memory.finished.reached(*self._end_of(unsent[0])):
                self._send_back(unsent.popleft(), step)
        for name in unsent:
            memory.finished.wait(*self._end_of(name), self._spin)
            self._send_back(name, step)

    def wait_for_all(self) -> None:
        """Return once this rank's rows are back. It also holds some of this home's results."""
        memory, first = self._memory, self._ranks.index(self._mesh.rank)
        share = [matrix for queue in memory.queues for matrix in queue][first :: len(self._ranks)]
        for matrix in share:
            memory.finished.wait(*self._end_of(matrix.name), self._spin)
        memory.held.hold(self._step, [(matrix, memory.matrices[matrix.name]) for matrix in share])
        for parameter in self._rows:
            self.orthogonalized(parameter)

    def orthogonalized(self, parameter: str) -> Array:
        """This rank's rows of a parameter, once they are back."""
        for wait in self._returning.pop(parameter, ()):
            wait()
        return self._rows[parameter]

    def _send_home(self, part: _Part, rows: Array, step: int) -> Callable[[], object]:
        """Returns a function that waits until the `rows` are orthogonalized."""
        memory, mesh, name = self._memory, self._mesh, part.matrix.name
        if name not in memory.matrices:
            relay = self._relays[memory.homes[name]]
            # The answer can't come before all of these rows have left.
            answer = mesh.receive(relay, step, f"orthogonal {name}", [rows])
            mesh.send(relay, step, f"direction {name}", [rows], bulk=True)
            return answer.wait
        at_home = self._at_home(part)
        at_home[...] = rows  # NumPy skips this where they are the same memory.
        memory.arrived.arrive(memory.numbers[name])

        def take_back() -> None:
            memory.finished.wait(*self._end_of(name), self._spin)
            rows[...] = at_home

        return take_back

    def _compute_a_tile(self) -> bool:
        """Tiles are taken in an order in which each needs only earlier ones, so no wait is for
        ever. Every rank ends a step with one claim too many."""
        memory, spin, count = self._memory, self._spin, self._starts[-1]
        earlier = (self._rounds - 1) * (count + len(self._ranks))
        if (number := (memory.claimed.add(0) - 1 - earlier) % 2**32) >= count:
            return False
        at = bisect_right(self._starts, number) - 1
        turn = self._turns[at]
        memory.arrived.wait(memory.numbers[turn.name], self._rounds, spin)
        memory.finished.wait(*self._this_step(turn.queue, turn.before), spin)
        turn.phase.compute(*turn.phase.tiles[number - self._starts[at]])
        memory.finished.add(turn.queue)
        return True

    def _send_back(self, name: str, step: int) -> None:
        for each in self._relayed[name]:
            rows = self._at_home(each)
            self._mesh.send(each.owner, step, f"orthogonal {name}", [rows], bulk=True)

    def _at_home(self, part: _Part) -> Array:
        return self._memory.matrices[part.matrix.name][part.rows]

    def _end_of(self, name: str) -> tuple[int, int]:
        return self._this_step(*self._ends[name])

    def _this_step(self, queue: int, tiles: int) -> tuple[int, int]:
        """A queue, and what its counter shows once so many of this step's tiles are finished."""
        return queue, (self._rounds - 1) * self._totals[queue] + tiles
