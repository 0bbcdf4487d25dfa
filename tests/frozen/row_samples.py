"""How row_samples/ was made, once. Don't make it again.

Its run has recorded a sample of the rows of a class that states its fingerprint.
"""

import shutil
import socket
import tempfile
from pathlib import Path

import samebits
from tests.frozen.callers_rows import SAVED, STEPS, Line, digests

STORED = Path(__file__).with_suffix("")


class Scaled:
    fingerprint = "scaled"

    def __init__(self, scale):
        self.scale = scale

    def __len__(self):
        return 40

    def __getitem__(self, index):
        return {"x": [index / 64, self.scale], "y": [0.5]}


def job(scale=1.0):
    return samebits.Job(Line(), Scaled(scale), samebits.Train(steps=STEPS, batch=2))


def make():
    socket.gethostname = lambda: "host"
    samebits.train_reference(job(), STORED / "run", until=SAVED)
    with tempfile.TemporaryDirectory() as folder:
        copy = shutil.copytree(STORED / "run", Path(folder, "run"))
        samebits.train_reference(job(), copy)
        (STORED / "run.txt").write_text(digests(copy))


if __name__ == "__main__":
    make()
