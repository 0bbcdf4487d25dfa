"""From a shard's state to the next step's, for an owner and for an heir that goes forward."""

import copy
import itertools
from collections.abc import Callable, Iterable
from concurrent.futures import Future, wait
from functools import partial

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.fleet.host.memory import Memory
from samebits.fleet.host.state import UNHASHED, State
from samebits.fleet.host.workers import TILE, Workers
from samebits.optim import matrices, muon, newton_schulz, optimizer
from samebits.optim.optimizer import Decision
from samebits.optim.state_shards import StateShard, shards_of
from samebits.spec import Spec
from samebits.system import recycling
from samebits.zero.whole_matrices import TILE_HEIGHT

Gradient = Callable[[slice], Array]  # of some of a shard's rows

LARGE_VALUES = 1 << 21  # from which all cores share a matrix
TILED_SIDE = 256  # under which tiles cost more calls than they save products
COARSER = 3  # than a rank's tiles, since each holds the interpreter's lock for about 0.3 ms
LANE_BYTES = 6  # for each value, beside its scratch: the direction, and a rebuild's gradient
LANES_SHARE = 1 / 8  # of an owner's memory


class Updater:
    """Runs updates on the `workers`' cores.

    Several large matrices are under way, each in a lane: a thread that gives its products' tiles
    to all cores. So no core waits for the end of a phase. A lane makes the elementwise passes
    itself, since they are short calls for which threads would queue at the interpreter's lock.
    """

    def __init__(self, workers: Workers, memory: Memory) -> None:
        self._workers, self._memory = workers, memory
        # An earlier matrix's tiles go first, so that matrices end one after another.
        self._orders = itertools.count(TILE - 2**62)

    def submit(
        self, spec: Spec, shard: StateShard, work: Callable[[], State], order: int
    ) -> Future[State]:
        """`work` may call `updated` for that shard."""
        pool = self._workers.matrices if _is_large(spec, shard) else self._workers.cores
        return pool.submit(work, order)

    def updated(
        self, spec: Spec, old: State, decision: Decision, gradient: Gradient, is_hashed: bool = True
    ) -> State:
        """The state after that step. Raises `Diverged` if the old one has changed in memory.

        If neither has hashes, it takes the old one's place.
        """
        info = old.shard.info
        if not info.trainable:
            old.check()
            return with_step(old, decision.step)
        is_matrix = decision.applies and optimizer.is_muon(spec, info)
        directions = self._directions(spec, old, decision, gradient) if is_matrix else None

        def write(index: int, arrays: list[Array]) -> None:
            rows = old.rows_of(old.stretches[index])
            for array, source in zip(arrays, old.arrays, strict=True):
                array[...] = source[rows]
            old.check_copy(index, arrays)
            values, direction = gradient(rows), None
            if directions is not None:
                direction = directions[rows]
                optimizer.direction(spec, decision, None, arrays[1], values)
            optimizer.update(spec, info, decision, arrays, values, direction)
            self._workers.note_move()

        over = old if old.hashes is UNHASHED and not is_hashed else None
        return State(spec, old.shard, decision.step, self._memory, is_hashed, over).fill(write)

    def _directions(self, spec: Spec, old: State, decision: Decision, gradient: Gradient) -> Array:
        directions, order = recycling.array(old.shard.shape, kernels.BF16), next(self._orders)
        for rows in map(old.rows_of, old.stretches):
            momentum = old.arrays[1][rows].copy()
            optimizer.direction(spec, decision, directions[rows], momentum, gradient(rows))
        operands = optimizer.muon_format(spec)
        for layer in matrices.layers_in(spec.graph, old.shard.info, directions):
            if min(layer.shape) < TILED_SIDE:
                muon.orthogonalize(layer, operands)
                continue
            scratch = recycling.array((newton_schulz.scratch_elements(layer.shape),), kernels.BF16)
            for phase in newton_schulz.phases(layer, scratch, TILE_HEIGHT, operands, COARSER):
                tiles = [partial(phase.compute, *tile) for tile in phase.tiles]
                if _is_large(spec, old.shard):
                    self._on_all_cores(tiles, order)
                else:
                    for tile in tiles:
                        tile()
                self._workers.note_move()
        return directions

    def _on_all_cores(self, tiles: Iterable[Callable[[], None]], order: int) -> None:
        futures = [self._workers.cores.submit(tile, order) for tile in tiles]
        wait(futures)
        for future in futures:
            future.result()


def lanes_for(spec: Spec, threads: int, memory_bytes: int) -> tuple[int, int]:
    """How many large matrices to update at once, and the bytes that all but the first take."""
    large = [shard for shard in shards_of(spec) if _is_large(spec, shard)]
    if not large:
        return 1, 0
    largest = max(large, key=lambda shard: shard.size)
    matrix = matrices.matrices_of(spec.graph, largest.info)[0]
    nbytes = LANE_BYTES * largest.size + 2 * newton_schulz.scratch_elements(matrix.shape)
    more = min(threads // 2, int(LANES_SHARE * memory_bytes) // nbytes)
    return 1 + more, more * nbytes


def with_step(frozen: State, step: int) -> State:
    """A frozen shard's state at any step."""
    same = copy.copy(frozen)
    same.step = step
    return same


def _is_large(spec: Spec, shard: StateShard) -> bool:
    return optimizer.is_muon(spec, shard.info) and shard.size >= LARGE_VALUES
