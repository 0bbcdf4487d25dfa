"""Ways to hash token files and to read checked rows. Run it from the repository's root:

python journal/experiments/token_reads.py FOLDER
"""

import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from blake3 import blake3

from samebits.data import chunks

SIZE = 1 << 30
ROW = 4098
ROWS = 20_000


def best(work):
    def once():
        started = time.perf_counter()
        work()
        return time.perf_counter() - started

    return min(once() for _ in range(3))


def compare(path):
    extent = chunks.Extent(path, 0, SIZE)
    starts = np.random.default_rng(1).integers(0, SIZE - ROW, ROWS).tolist()
    mapped = np.memmap(path, np.uint8, "r").view(np.ndarray)
    seconds = best(lambda: [mapped[at : at + ROW].copy() for at in starts])
    print(f"unchecked, or checked only the first time: {seconds / ROWS * 1e6:.0f} us a row")
    for chunk in (1 << 14, 1 << 16, 1 << 18, 1 << 20):
        chunks.CHUNK, chunks._PIECE = chunk, 4 << 20
        rates = []
        for chunks._THREADS in (1, 4, 8):
            rates.append(SIZE / best(lambda: chunks.CheckedFiles([extent]).seal()) / 1e9)
        files = chunks.CheckedFiles([extent])
        files.seal()

        def by_map(files=files):
            for at in starts:
                files.read(0, at, at + ROW)

        def by_pread(chunk=chunk):
            for at in starts:
                low, high = at // chunk * chunk, -(-(at + ROW) // chunk) * chunk
                descriptor = os.open(path, os.O_RDONLY)
                for start in range(low, high, chunk):
                    blake3(os.pread(descriptor, chunk, start)).digest(16)
                os.close(descriptor)

        print(
            f"{chunk >> 10:5} KiB: hashing on 1, 4, 8 threads {np.round(rates, 1)} GB/s; "
            f"a row {best(by_map) / ROWS * 1e6:.0f} us mapped, "
            f"{best(by_pread) / ROWS * 1e6:.0f} us by pread; "
            f"{100e9 / chunk * 16 / 1e6:.1f} MB of hashes for 100 GB"
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
        (file := Path(folder, "tokens.bin")).write_bytes(np.random.default_rng(0).bytes(SIZE))
        compare(file)
