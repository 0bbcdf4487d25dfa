"""One rank's part in taking a chain's base through the steps of its increments.

Each owner decodes its own rows of the logged sums, and applies the ordinary update. No working copy
is written and nothing is all-gathered. The caller checks the digest after each increment.
"""

from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

from samebits.arithmetic.kernels import Array
from samebits.graph.blocks import blocks_of
from samebits.optim import optimizer
from samebits.spec import Spec
from samebits.store import Store
from samebits.store.checkpoints.manifests import Manifest, read_manifest
from samebits.store.checkpoints.sums import CodedRows, LoggedSteps
from samebits.store.log.parts import Checkpoint
from samebits.training.totals import Totals, TotalsAllReduce
from samebits.zero.partition import Piece
from samebits.zero.sharded_optimizer import ShardedOptimizer
from samebits.zero.whole_matrices import WholeMatrices


class Fetched(NamedTuple):
    """An increment, with this rank's rows of its sums by parameter."""

    logged: LoggedSteps
    sums: Mapping[str, CodedRows]


class Stale(NamedTuple):
    """The `pieces` of this rank's rows that no host has kept, and so must be loaded.

    No matrix of the `kept` parameters is orthogonalized: either no rank lacks rows of it, or
    `directions` gives those rows' for each step. Of any other matrix, all rows go forward.
    """

    pieces: Sequence[Piece]
    kept: Set[str] = frozenset()
    directions: Callable[[int], Mapping[str, Array]] | None = None  # for every rank to call

    @property
    def ids(self) -> set[int]:
        return {block.id for piece in self.pieces for block in piece.blocks}


class GoingForward:
    """Takes a rank's state from a base checkpoint through the increments after it.

    It begins to read the first increment at once, so make it before the base is loaded.

    The others are read while steps are applied. Any earlier, they would slow the base's reads.
    """

    def __init__(
        self,
        store: Store,
        spec: Spec,
        increments: Sequence[Checkpoint | Manifest],
        sharded: ShardedOptimizer,
        stale: Stale,
    ) -> None:
        self._store, self._spec, self._sharded = store, spec, sharded
        self._blocks = blocks_of(spec.graph) if increments else {}
        self._kept, self._directions = stale.kept, stale.directions
        self._pieces: dict[str, tuple[Piece, list[Array]]] = {}  # each with its rows of the state
        for piece in stale.pieces:
            if piece.info.trainable:
                owned, state = sharded.pieces[piece.info.name]
                rows = owned.within(piece.rows.start, piece.rows.stop)
                self._pieces[piece.info.name] = piece, [array[rows] for array in state]
        self._readers = ThreadPoolExecutor(1, "sums")
        self._unread = deque(increments)
        self._arriving: deque[Future[Fetched]] = deque()
        self._read_ahead()

    def apply_next(
        self, matrices: WholeMatrices, totals: TotalsAllReduce, on_step: Callable[[], None]
    ) -> None:
        """Applies the next increment's steps."""
        fetched = self._arriving.popleft().result()
        self._read_ahead()
        spec, rank = fetched.logged.spec, self._sharded.rank
        stale = (info for info in spec.graph.parameters if info.name not in self._kept)
        has_matrices = any(optimizer.is_muon(spec, info) for info in stale)
        gradients = self._sharded.gradients

        def write_direction(decision: optimizer.Decision, name: str, out: Array) -> None:
            for rows, state, gradient in self._stretches(name):
                optimizer.direction(spec, decision, out[rows], state[1], gradient)

        for decision in fetched.logged.decisions:
            on_step()
            for piece, state in self._pieces.values():
                gradient = gradients.reader(piece.info.name, slice(0, len(state[0])))()
                fetched.sums[piece.info.name].write_next(gradient, state, decision)
            if decision.applies and has_matrices:
                # No home may get a step's directions while it still works on the last step's.
                totals.all_reduce(Totals(f"going forward to step {decision.step}", rank))
                matrices.run(decision.step, partial(write_direction, decision))
            held = self._directions(decision.step) if self._directions else {}
            for info in (piece.info for piece, _ in self._pieces.values()):
                is_matrix = decision.applies and optimizer.is_muon(spec, info)
                for rows, state, gradient in self._stretches(info.name):
                    direction = None
                    if info.name in held:
                        optimizer.direction(spec, decision, None, state[1], gradient)
                        direction = held[info.name][rows]
                    elif is_matrix:
                        direction = matrices.orthogonalized(info.name)[rows]
                    optimizer.update(spec, info, decision, state, gradient, direction)

    def _stretches(self, name: str) -> Iterator[tuple[slice, list[Array], Array]]:
        """A few of the stale rows at a time, with their state and gradient.

        An update makes temporary arrays as large as what it is given.
        """
        piece, state = self._pieces[name]
        for each in piece.stretches():
            rows = piece.within(each.rows.start, each.rows.stop)
            yield rows, [x[rows] for x in state], self._sharded.gradients.reader(name, rows)()

    def _read_ahead(self) -> None:
        """A layout's memory has room for one increment beside the one in hand."""
        if self._unread:
            self._arriving.append(self._readers.submit(self._fetch, self._unread.popleft()))

    def _fetch(self, increment: Checkpoint | Manifest) -> Fetched:
        if isinstance(increment, Checkpoint):
            increment = read_manifest(self._store, increment)
        logged = LoggedSteps(self._store, self._spec, self._blocks, increment)
        if self._sharded.rank == 0:
            logged.check_spec()
        sums = logged.read([piece.blocks for piece, _ in self._pieces.values()])
        return Fetched(logged, dict(zip(self._pieces, sums, strict=True)))
