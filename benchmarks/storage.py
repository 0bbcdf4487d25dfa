"""Times saving and loading a checkpoint against the disk's own rate, and opening a long log.

    python benchmarks/storage.py FOLDER [--gib 2] [--repeats 3] [--entries 100000]

The disk's own rate is the best of one and of eight streams of direct I/O, in 8 MiB requests. Every
write is synced, every read starts with a cold cache, and loaded bytes are compared.
"""

import argparse
import mmap
import os
import statistics
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import samebits
from samebits.store.backends.files import open_store
from samebits.store.checkpoints.commit import write_manifest
from samebits.store.checkpoints.manifests import Manifest, read_blocks, read_manifest
from samebits.store.checkpoints.snapshot import write_shards
from samebits.store.log.entries import Generation, Steps
from samebits.store.log.run_log import RunLog

REQUEST = 8 << 20
BLOCK = 16_384


def timed(call, *arguments):
    began = time.perf_counter()
    result = call(*arguments)
    return time.perf_counter() - began, result


def direct(folder, memory, streams, write):
    share = len(memory) // streams

    def stream(index):
        file = os.open(folder / f"raw-{streams}-{index}", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
        for offset in range(0, share, REQUEST):
            part = memory[index * share + offset :][:REQUEST]
            (os.pwritev if write else os.preadv)(file, [part], offset)
        os.fsync(file)
        os.close(file)

    with ThreadPoolExecutor(streams) as pool:
        list(pool.map(stream, range(streams)))


def forget(folder):
    for path in folder.rglob("*.shard"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def checkpoints(base, gib, repeats):
    size = gib << 30
    state, back = (np.frombuffer(mmap.mmap(-1, size), np.uint32) for _ in range(2))
    state[:] = np.random.default_rng(0).integers(0, 2**32, len(state), np.uint32)
    count = len(state) // (3 * BLOCK)
    saved, loaded = (a[: 3 * count * BLOCK].reshape(3, count, BLOCK) for a in (state, back))
    rates = defaultdict(list)
    for _ in range(repeats):
        with tempfile.TemporaryDirectory(dir=base) as name:
            folder, run = Path(name), open_store(name)
            back[:] = 0
            for streams in 1, 8:
                for verb, array in ("write", state), ("read", back):
                    memory = array.data.cast("B")
                    seconds, _ = timed(direct, folder, memory, streams, verb == "write")
                    rates[f"disk, {verb}, {streams} streams"].append(size / seconds)
            back[:] = 0
            blocks = [(id, list(saved[:, id])) for id in range(count)]
            seconds, shards = timed(write_shards, run, 1, 1, 0, blocks)
            rates["save"].append(size / seconds)
            manifest = read_manifest(run, write_manifest(run, Manifest("", 1, 1, "", shards)))
            forget(folder)
            wanted = {id: list(loaded[:, id]) for id in range(count)}
            rates["load"].append(size / timed(read_blocks, run, manifest, wanted)[0])
            if not np.array_equal(saved, loaded):
                raise SystemExit("The loaded bytes differ.")
    medians = {label: statistics.median(values) for label, values in rates.items()}
    for label, values in rates.items():
        spread = f"{min(values) / 1e6:.0f} to {max(values) / 1e6:.0f}"
        print(f"{label:24}{medians[label] / 1e6:6.0f} MB/s ({spread})")
    for ours, verb in ("save", "write"), ("load", "read"):
        best = max(rate for label, rate in medians.items() if verb in label)
        print(f"{ours}: {medians[ours] / best:.0%} of the disk's rate")


def long_log(base, entries):
    with tempfile.TemporaryDirectory(dir=base) as name:
        log = RunLog(open_store(name))
        log.start(b"{}")
        log.append(Generation(1, "a", (), None))
        records = (samebits.StepRecord(n + 1, 1.0, 1.0, 1, 1.0, "0" * 64) for n in range(entries))
        seconds, _ = timed(list, (log.append(Steps(1, (record,))) for record in records))
        print(f"append: {seconds / entries * 1e3:.2f} ms an entry")
        print(f"open, {entries:,} entries: {timed(RunLog.open, name)[0] * 1e3:.1f} ms")
        print(f"read every step: {timed(samebits.committed_steps, name)[0]:.2f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("folder", help="a folder on the disk to measure")
    parser.add_argument("--gib", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--entries", type=int, default=100_000)
    options = parser.parse_args()
    if options.gib:
        checkpoints(options.folder, options.gib, options.repeats)
    if options.entries:
        long_log(options.folder, options.entries)
