"""From a shard's state to the next step's, for an owner and for an heir that goes forward."""

import copy
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from functools import partial
from operator import call
from typing import Any

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.fleet.host.state import Map, Memory, State
from samebits.fleet.host.workers import TILE, Workers
from samebits.optim import matrices, muon, newton_schulz, optimizer
from samebits.optim.optimizer import Decision
from samebits.optim.state_shards import StateShard
from samebits.spec import Spec
from samebits.system import recycling
from samebits.zero.whole_matrices import TILE_HEIGHT

Gradient = Callable[[slice], Array]  # of some of a shard's rows

LARGE_VALUES = 1 << 21  # from which all cores share a matrix
TILED_SIDE = 256  # under which tiles cost more calls than they save products


class Updater:
    """Runs updates on the `workers`' cores."""

    def __init__(self, workers: Workers, memory: Memory) -> None:
        self._workers, self._memory = workers, memory

    def submit(
        self, spec: Spec, shard: StateShard, work: Callable[[], State], order: int
    ) -> Future[State]:
        """`work` may call `updated` for that shard."""
        pool = self._workers.matrices if _is_large(spec, shard) else self._workers.cores
        return pool.submit(work, order)

    def updated(
        self, spec: Spec, old: State, decision: Decision, gradient: Gradient, is_hashed: bool = True
    ) -> State:
        """The state after that step. Raises `Diverged` if the old one has changed in memory."""
        info = old.shard.info
        if not info.trainable:
            old.check()
            return with_step(old, decision.step)
        each: Map = self._on_all_cores if _is_large(spec, old.shard) else map
        is_matrix = decision.applies and optimizer.is_muon(spec, info)
        directions = self._directions(spec, old, decision, gradient, each) if is_matrix else None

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

        return State(spec, old.shard, decision.step, self._memory, is_hashed).fill(write, each)

    def _directions(
        self, spec: Spec, old: State, decision: Decision, gradient: Gradient, each: Map
    ) -> Array:
        def write(rows: slice) -> None:
            momentum = old.arrays[1][rows].copy()
            optimizer.direction(spec, decision, directions[rows], momentum, gradient(rows))

        directions = recycling.array(old.shard.shape, kernels.BF16)
        list(each(write, map(old.rows_of, old.stretches)))
        for layer in matrices.layers_in(spec.graph, old.shard.info, directions):
            if min(layer.shape) < TILED_SIDE:
                muon.orthogonalize(layer)
                continue
            scratch = recycling.array((newton_schulz.scratch_elements(layer.shape),), kernels.BF16)
            for phase in newton_schulz.phases(layer, scratch, TILE_HEIGHT):
                list(each(call, [partial(phase.compute, *tile) for tile in phase.tiles]))
                self._workers.note_move()
        return directions

    def _on_all_cores(self, work: Callable[[Any], Any], items: Iterable[Any]) -> Iterator[Any]:
        futures = deque(self._workers.cores.submit(partial(work, item), TILE) for item in items)
        while futures:
            yield futures.popleft().result()


def with_step(frozen: State, step: int) -> State:
    """A frozen shard's state at any step."""
    same = copy.copy(frozen)
    same.step = step
    return same


def _is_large(spec: Spec, shard: StateShard) -> bool:
    return optimizer.is_muon(spec, shard.info) and shard.size >= LARGE_VALUES
