"""Ways to write 2 GiB of shards to a directory, in turns.

python journal/experiments/store_writes.py FOLDER
"""

import fcntl
import mmap
import os
import statistics
import sys
import tempfile
import threading
import time

import numpy as np

from samebits.store import open_store
from samebits.store.backends import directory
from samebits.store.checkpoints import shards
from samebits.store.checkpoints.snapshot import write_shards

buffered = directory._transfer
local = threading.local()


def dropping(call, file, offset, parts):
    """Through the page cache, but giving the pages back once they are on the disk."""
    buffered(call, file, offset, parts)
    os.fsync(file)
    os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)


def direct(call, file, offset, parts):
    """Past the page cache, through an aligned buffer, since blocks are not aligned."""
    fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
    if not hasattr(local, "buffer"):
        memory = mmap.mmap(-1, 4 << 20, flags=mmap.MAP_PRIVATE)
        memory.madvise(mmap.MADV_HUGEPAGE)
        local.buffer = np.frombuffer(memory, np.uint8)
    buffer, held = local.buffer, 0
    for part in parts:
        rest = np.frombuffer(part, np.uint8)
        while len(rest):
            count = min(len(rest), len(buffer) - held)
            buffer[held : held + count], rest = rest[:count], rest[count:]
            held += count
            if held == len(buffer):
                offset, held = offset + os.pwrite(file, buffer, offset), 0
    os.pwrite(file, buffer[: -(-held // 4096) * 4096], offset)
    os.ftruncate(file, offset + held)


def main(base):
    state = np.random.default_rng(0).integers(0, 2**32, (10_922, 3, 16_384), np.uint32)
    blocks = [(id, list(arrays)) for id, arrays in enumerate(state)]
    ways = (
        (buffered, 16),
        (buffered, 64),
        (buffered, 4096),
        (dropping, 16),
        (dropping, 64),
        (direct, 16),
    )
    directory.MOST_CACHED_BYTES = 1 << 62  # so that only `dropping` drops
    rates = {way: [] for way in ways}
    for _ in range(3):
        for write, mib in ways:
            directory._transfer, shards.SHARD_BYTES = write, mib << 20
            with tempfile.TemporaryDirectory(dir=base) as folder:
                began = time.perf_counter()
                write_shards(open_store(folder), 1, 1, 0, blocks)
                rates[write, mib].append(state.nbytes / 1e6 / (time.perf_counter() - began))
    for (write, mib), found in rates.items():
        name = "buffered" if write is buffered else write.__name__
        spread = f"{min(found):.0f} to {max(found):.0f}"
        print(f"{name}, files of {mib} MiB: {statistics.median(found):.0f} MB/s ({spread})")


if __name__ == "__main__":
    main(sys.argv[1])
