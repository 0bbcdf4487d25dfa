"""The master weights in a checkpoint, by rows, for as long as a reader needs them."""

import math
import os
import tempfile
import weakref
from bisect import bisect_left, bisect_right
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import accumulate

import numpy as np

from samebits.errors import Damaged, Refused, Unavailable
from samebits.graph.blocks import Block, BlockRun, blocks_of
from samebits.optim.optimizer import Floats
from samebits.spec import Spec
from samebits.store.backends.files import THREADS
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.reading import was_retired
from samebits.store.checkpoints.retention import kept_for_good
from samebits.store.checkpoints.shards import Shard
from samebits.store.log.parts import Checkpoint
from samebits.store.log.run_log import RunLog
from samebits.system import local_disk

OnRead = Callable[[int, int], None]  # How much of the weights has been read, and of what total.


def open_masters(
    log: RunLog, spec: Spec, checkpoint: Checkpoint, on_read: OnRead = lambda done, total: None
) -> "StoredMasters | MastersCopy":
    """Read in place, unless the run may delete the checkpoint before the reader is done.

    An increment's weights have to be computed, so they are copied too.
    """
    reader = CheckpointReader(log.store, spec, checkpoint)
    state = log.state
    may_go = state.live and not (state.retention and checkpoint in kept_for_good(state))
    if may_go or checkpoint.is_increment:
        return MastersCopy(reader, spec, on_read)
    return StoredMasters(reader, spec, checkpoint)


def _covering(blocks: BlockRun, start: int, stop: int) -> BlockRun:
    first = bisect_right(blocks, start, key=lambda block: block.stop)
    return blocks[first : bisect_left(blocks, stop, key=lambda block: block.start)]


class StoredMasters:
    def __init__(self, reader: CheckpointReader, spec: Spec, checkpoint: Checkpoint) -> None:
        self._reader, self._checkpoint = reader, checkpoint
        self._blocks = blocks_of(spec.graph)

    def read(self, name: str, start: int, stop: int) -> Floats:
        blocks = _covering(self._blocks[name], start, stop)
        try:
            rows = np.concatenate([arrays[0] for arrays in self._reader.read(blocks)])
        except Damaged:
            if not was_retired(store := self._reader.store, self._checkpoint):
                raise
            raise Unavailable(
                f"The run in {store.url} was resumed or pruned, and deleted the checkpoint of step "
                f"{self._checkpoint.step} while it was being read. Nothing is damaged. Try again."
            ) from None
        return rows[start - blocks[0].start : stop - blocks[0].start]


class MastersCopy:
    """A copy in a temporary file with no name, so that a killed reader leaves nothing behind.

    Each block is read with the checksum that was taken as it was written.
    """

    def __init__(self, reader: CheckpointReader, spec: Spec, on_read: OnRead) -> None:
        self._shapes = {info.name: info.shape for info in spec.graph.parameters}
        self._blocks = blocks_of(spec.graph)
        self._checksums = np.zeros(sum(map(len, self._blocks.values())), np.uint64)
        ends = list(accumulate(4 * math.prod(shape) for shape in self._shapes.values()))
        self._starts = dict(zip(self._shapes, [0, *ends], strict=False))
        folder = local_disk.folder() or tempfile.gettempdir()  # /tmp may be in memory
        done = 0

        def count(nbytes: int) -> None:
            nonlocal done
            done += nbytes
            on_read(done, ends[-1])

        def write(_: int, flat: dict[int, Floats]) -> None:
            count(self._write({reader.blocks[x]: flat[x] for x in flat}))

        try:
            with tempfile.TemporaryFile(prefix="samebits-", dir=folder) as file:
                descriptor = os.dup(file.fileno())
            weakref.finalize(self, os.close, descriptor)
            self._path = f"/proc/{os.getpid()}/fd/{descriptor}"  # Ranks can open it by this name.
            if reader.manifest.chain:  # Only the digest shows that going forward went right.
                reader.check(write)
            else:
                with ThreadPoolExecutor(THREADS) as pool:
                    for size in pool.map(partial(self._copy_shard, reader), reader.manifest.shards):
                        count(size)
        except OSError as error:
            raise Refused(
                f"Can't copy the run's weights, {ends[-1]:,} bytes, to "
                f"{folder}: {error.strerror}. Set TMPDIR to a folder with room."
            ) from None

    def read(self, name: str, start: int, stop: int) -> Floats:
        blocks = _covering(self._blocks[name], start, stop)
        first = blocks[0].start
        rows = np.zeros((blocks[-1].stop - first, *self._shapes[name][1:]), np.float32)
        try:
            with open(self._path, "rb") as file:
                file.seek(self._offset(name, first))
                file.readinto(rows.data)
        except OSError as error:
            raise local_disk.unreadable(error) from None
        for block in blocks:
            values = rows[block.start - first : block.stop - first]
            local_disk.require_unchanged(values.data, int(self._checksums[block.id]))
        return rows[start - first : stop - first]

    def _copy_shard(self, reader: CheckpointReader, shard: Shard) -> int:
        blocks = [reader.blocks[each.id] for each in shard.blocks]
        masters = (arrays[0].reshape(-1) for arrays in reader.read(blocks))
        return self._write(dict(zip(blocks, masters, strict=True)))

    def _write(self, blocks: dict[Block, Floats]) -> int:
        """Returns the bytes written."""
        size = 0
        with open(self._path, "r+b") as file:
            for block, flat in blocks.items():
                start, stop = (self._offset(block.parameter, x) for x in (block.start, block.stop))
                file.seek(start)
                values = flat[: (stop - start) // 4].data
                self._checksums[block.id] = local_disk.checksum(values)
                size += file.write(values)
        return size

    def _offset(self, name: str, row: int) -> int:
        return self._starts[name] + 4 * row * math.prod(self._shapes[name][1:])
