"""The store's rejected options, beside the chosen ones. Run it from the repository's root:

PYTHONPATH=. python journal/experiments/store_options.py FOLDER
"""

import statistics
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np
import obstore
import pytest

from samebits.store import open_store
from samebits.store.checkpoints import shards
from samebits.store.checkpoints.snapshot import write_shards
from tests.store.servers import Minio

STATE = np.random.default_rng(0).integers(0, 2**32, (5461, 3, 16_384), np.uint32)
BLOCKS = [(id, list(arrays)) for id, arrays in enumerate(STATE)]


def in_files_of(limit, store):
    shards.SHARD_BYTES = limit
    write_shards(store, 1, 1, 0, BLOCKS)


def multipart(store):
    """One object for each rank. It can't be conditional, and this has no checksums."""
    obstore.put(
        store.backend._client, "checkpoints/whole", STATE.data.cast("B"), chunk_size=16 << 20
    )


def compare(store, options):
    rates = {name: [] for name in options}
    for _ in range(3):
        for name, save in options.items():
            began = time.perf_counter()
            save(store)
            rates[name].append(STATE.nbytes / 1e6 / (time.perf_counter() - began))
            store.delete("checkpoints")
    for name, found in rates.items():
        print(
            f"  {name}: {statistics.median(found):.0f} MB/s ({min(found):.0f} to {max(found):.0f})"
        )


def end_by_halving(exists):
    """The first free slot, and how many slots it asked about."""
    low, high, asked = 0, 1, 1
    while exists(high):
        low, high, asked = high, 2 * high, asked + 1
    while high - low > 1:
        middle, asked = (low + high) // 2, asked + 1
        low, high = (middle, high) if exists(middle) else (low, middle)
    return high, asked


def main(base):
    entries = 100_000
    fooled = [
        gap
        for gap in range(1, entries - 1)
        if end_by_halving(lambda i, gap=gap: i < entries and i != gap)[0] != entries
    ]
    asked = end_by_halving(lambda i: i < entries)[1]
    print(f"halving: {asked} requests; fooled by a gap at any of {len(fooled)} slots: {fooled}")
    sizes = {f"files of {mib} MiB": partial(in_files_of, mib << 20) for mib in (16, 64, 2048)}
    with tempfile.TemporaryDirectory(dir=base) as folder, pytest.MonkeyPatch.context() as patch:
        print("directory")
        compare(open_store(f"{folder}/run"), sizes)
        server = Minio(Path(folder)).start()
        try:
            print("MinIO")
            compare(open_store(server.use(patch)), sizes | {"multipart": multipart})
        finally:
            server.stop()


if __name__ == "__main__":
    main(sys.argv[1])
