"""Would a logged hash of each step's rows show that a class with a fingerprint has changed?

It prints the rows that each check reads at a restart, its seconds, and how many edits it finds.
"""

import time

import numpy as np
from blake3 import blake3

ROWS, BATCH, TRIALS = 1_000_000, 64, 1000


class Rows:
    def __init__(self):
        self.values = np.arange(ROWS)

    def __getitem__(self, index):
        return np.random.default_rng(self.values[index]).integers(0, 50_000, 1024)


def hashes(rows, batches):
    return [blake3(b"".join(rows[i].tobytes() for i in batch)).digest() for batch in batches]


random, rows = np.random.default_rng(0), Rows()
steps = random.permutation(ROWS).reshape(-1, BATCH)
trained, coming = np.array_split(steps, 2)
checks = {
    "4,096 spread rows": np.linspace(0, ROWS - 1, 4096, dtype=int).reshape(-1, BATCH),
    "the last 64 steps": trained[-64:],
    "all logged steps": trained,
    "every row": steps,
}
for name, batches in checks.items():
    before, found = hashes(rows, batches), []
    for part in trained, coming:
        edited = random.choice(part[:, 0], TRIALS, replace=False)
        rows.values[edited] += ROWS
        began = time.perf_counter()
        after = hashes(rows, batches)
        seconds = time.perf_counter() - began
        rows.values[edited] -= ROWS
        found.append(sum(old != new for old, new in zip(before, after, strict=True)))
    print(f"{name}: {batches.size} rows, {seconds:.1f} s, finds {found} of {TRIALS}")
