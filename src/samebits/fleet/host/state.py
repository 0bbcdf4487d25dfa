"""A shard's state after some step. It never changes: an update writes the next step's beside it.

So to apply a step is to drop the old state, and a full save or an heir reads one for as long as it
likes. journal/fleet-owner.md compares that with an update in place.
"""

import math
import threading
import weakref
from collections.abc import Callable, Iterator, Sequence
from itertools import accumulate

import numpy as np
from xxhash import xxh3_64

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.errors import Diverged, SamebitsError, Unavailable
from samebits.fleet import hashes, weight_coding
from samebits.fleet.host.memory import Memory
from samebits.fleet.messages import Hashes, masters_of
from samebits.fleet.weight_coding import Rows
from samebits.graph.blocks import BLOCK_ELEMENTS, BlockRun
from samebits.optim import optimizer
from samebits.optim.state_shards import StateShard
from samebits.results import digest
from samebits.spec import Spec
from samebits.store.checkpoints.shards import batches
from samebits.system import recycling
from samebits.zero.working_copy import check_rounding

# That are checked, updated and hashed together. Fewer would fit a core's cache, but each call may
# have to wait for the interpreter's lock.
STRETCH_VALUES = 24 * BLOCK_ELEMENTS
UNHASHED = Hashes(b"", ())
MASTERS = 2  # as `later`: what a held-out pass reads, with the next step's quanta


class FileChanged(Unavailable):
    """A state's file is not as it was written. That casts no doubt on what its host computed."""


def stretches_of(shard: StateShard) -> list[BlockRun]:
    row = math.prod(shard.shape[1:])
    sizes = [(block.stop - block.start) * row for block in shard.blocks]
    return [shard.blocks[each] for each in batches(sizes, STRETCH_VALUES)]


class State:
    """The `arrays` of `optimizer.state_shapes`, end to end in `data`.

    Its maker must `fill` or `seal` it. It then has `hashes`, unless it is only on the way to a
    later step's. Such a state has no other reader, so the next may be written `over` it.
    """

    def __init__(
        self,
        spec: Spec,
        shard: StateShard,
        step: int,
        memory: Memory,
        is_hashed: bool = True,
        over: "State | None" = None,
    ) -> None:
        self._spec, self.shard, self.step = spec, shard, step
        shapes = optimizer.state_shapes(spec, shard.info, shard.shape[0])
        *ends, values = accumulate(map(math.prod, shapes))
        allocate = memory.empty if is_hashed else memory.for_rebuilding
        self.data: Array = over.data if over else allocate(4 * values)
        self._has_a_file = memory.is_a_file(self.data)
        flat = np.split(self.data.view(np.float32), ends)
        self.arrays = [each.reshape(shape) for each, shape in zip(flat, shapes, strict=True)]
        self.stretches = stretches_of(shard)
        self.hashes = UNHASHED
        self.masters_hash = b""  # until `hash_masters`
        self._checksums: list[int] = []
        self._is_hashed, self._memory = is_hashed, memory
        self._converted: weakref.WeakValueDictionary[int, Array] = weakref.WeakValueDictionary()
        self._converting = threading.Lock()

    def rows_of(self, stretch: BlockRun) -> slice:
        return self.shard.within(stretch.rows.start, stretch.rows.stop)

    def fill(self, write: Callable[[int, list[Array]], None]) -> "State":
        """Has `write` give each stretch its values, and takes its hashes while it is in cache."""
        try:
            self._fill(write)
        finally:
            if self._memory.has_lost_a_page(self.data):  # Its checksums may be of those zeros.
                raise self._changed("")
        return self

    def _fill(self, write: Callable[[int, list[Array]], None]) -> None:
        total = digest.add([])
        hashers = [hashes.WeightsHasher() for _ in range(self._spec.open_steps * self._is_hashed)]
        for index, stretch in enumerate(self.stretches):
            write(index, arrays := self._arrays_of(stretch))
            self._checksums.append(_checksum(arrays))
            if hashers:
                total += digest.of_blocks(stretch, arrays)
            for later, hasher in enumerate(hashers):
                # Whoever reads them rounds them again, with a check, and must get this hash.
                hasher.add(self._weights(arrays, later, is_checked=index == 0))
        if hashers:
            read = tuple(x.finish(self.quanta(later)) for later, x in enumerate(hashers))
            self.hashes = Hashes(total.tobytes(), read)

    def seal(self) -> "State":
        """`fill`, for arrays that have their values already."""
        return self.fill(lambda index, arrays: None)

    def hash_masters(self) -> None:
        if not (self.shard.info.trainable and self._spec.train.delay):  # The next step reads them.
            self.masters_hash = self.hashes.weights[0]
            return
        hasher = hashes.WeightsHasher()
        for stretch in self.stretches:
            hasher.add(self._weights(self._arrays_of(stretch), MASTERS))
        self.check()
        self.masters_hash = hasher.finish(self.quanta(MASTERS))

    def later_for(self, step: int | None) -> int | None:
        """Which of this state's weights `step` reads, if any."""
        if self.masters_hash and step == masters_of(self.step):
            return MASTERS
        later = (step or 0) - self.step - 1
        return later if later in range(self._spec.open_steps) else None

    def hash_of(self, later: int) -> bytes:
        return self.masters_hash if later == MASTERS else self.hashes.weights[later]

    def check_copy(self, index: int, arrays: Sequence[Array]) -> None:
        """Raises unless these are the rows of that stretch as they were written."""
        if _checksum(arrays) != self._checksums[index]:
            rows = self.stretches[index].rows
            raise self._changed(f", somewhere in rows {rows.start} to {rows.stop - 1}")

    def check(self) -> None:
        """Call it after a use, so that whatever had changed by then is found."""
        for index, stretch in enumerate(self.stretches):
            self.check_copy(index, self._arrays_of(stretch))

    def quanta(self, later: int) -> Array | None:
        """Those of the next step, or of the one after it. A view would keep the whole state."""
        has_quanta = optimizer.has_quanta(self._spec, self.shard.info)
        return self.arrays[-1][:, later % MASTERS].copy() if has_quanta else None

    def reads(self, later: int) -> Rows:
        """What that step reads, checked. Hosts that fetch it at the same time share one array."""
        with self._converting:
            if (weights := self._converted.get(later)) is None:
                weights = self._converted[later] = self._all_weights(later)
        rows = Rows(weights, self.quanta(later))
        if rows.hash() != self.hash_of(later):
            raise self._changed("")
        return rows

    def reads_by_run(self, later: int) -> Iterator[Array]:
        """The same weights, for each of `weight_coding.runs`. They are checked after the last."""
        hasher = hashes.WeightsHasher()
        for rows in weight_coding.runs(self.shard.shape):
            hasher.add(weights := self._weights([each[rows] for each in self.arrays], later))
            yield weights
        if hasher.finish(self.quanta(later)) != self.hash_of(later):
            raise self._changed("")

    def _all_weights(self, later: int) -> Array:
        shape, info = self.shard.shape, self.shard.info
        if not info.downcast:
            return self._weights(self.arrays, later)
        room = self._memory.empty(2 * self.shard.size)
        self._has_a_file |= self._memory.is_a_file(room)
        weights = room.view(info.copy_dtype).reshape(shape)
        for rows, some in zip(weight_coding.runs(shape), self.reads_by_run(later), strict=True):
            weights[rows] = some
        return weights

    def _weights(self, arrays: Sequence[Array], later: int, is_checked: bool = True) -> Array:
        info = self.shard.info
        ahead = None if later == MASTERS else later
        source = optimizer.weights_read(self._spec, info, arrays, ahead)
        if not info.downcast:
            return source
        rounded = recycling.array(source.shape, info.copy_dtype)
        kernels.convert(rounded, source)
        if is_checked:
            check_rounding(rounded, source, "This host", info.name)
        return rounded

    def _arrays_of(self, stretch: BlockRun) -> list[Array]:
        rows = self.rows_of(stretch)
        return [array[rows] for array in self.arrays]

    def _changed(self, where: str) -> SamebitsError:
        if self._has_a_file:
            return FileChanged(
                f"This host's state of {self.shard.info.name} changed in its file on the local "
                f"disk{where}. No committed step or checkpoint holds the change. Test that disk, "
                "or set TMPDIR to a folder on another."
            )
        return Diverged(
            f"This host's master weights or moments of {self.shard.info.name} changed in memory "
            f"after they were written{where}. No committed step or checkpoint holds the change. "
            "Test that host's memory, then resume."
        )


def _checksum(arrays: Sequence[Array]) -> int:
    hasher = xxh3_64()
    for array in arrays:
        hasher.update(array.data)
    return hasher.intdigest()
