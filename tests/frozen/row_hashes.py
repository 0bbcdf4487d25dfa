"""How row_hashes/ was made, once. Don't make it again.

Its run has a short hash of each sampled row of a class, and misread the row that step 1 takes.
"""

import socket
from pathlib import Path

import samebits
from tests.frozen.callers_rows import Line

STORED = Path(__file__).with_suffix("")


class Misread:
    fingerprint = "misread"

    def __init__(self, row):
        self.row = row

    def __len__(self):
        return 4

    def __getitem__(self, index):
        return {"x": [index / 4, float(index == self.row)], "y": [0.5]}


def job(row):
    return samebits.Job(Line(), Misread(row), samebits.Train(steps=2, batch=4))


if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    samebits.train_reference(job(3), STORED / "run", until=1)
