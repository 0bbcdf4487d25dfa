"""How median_quanta/ was made, once, by the release after 0.3.0. Don't make it again.

It has integer sums, and an outlier in its first leaf. run.txt has all of its steps: a copy of the
run went on.
"""

import shutil
import socket
import tempfile
from pathlib import Path

import numpy as np

import samebits
from samebits.arithmetic.tree import Span
from samebits.data.dataset import sample_order
from tests.frozen.later_runs import steps_of
from tests.frozen.use_offsets import Looped

STORED = Path(__file__).with_suffix("")
RUN, SAVED = STORED / "run", 3


def job():
    x = np.arange(320).reshape(40, 8) % 23 / 16 - 0.75
    y = x[:, :1] * x[:, 1:2]
    y[sample_order(len(y), 0, Span(0, 1))] = 1e9
    train = samebits.Train(steps=6, batch=8, leaf_rows=2, gradients="integer")
    return samebits.Job(Looped(), {"x": x, "y": y}, train)


def make():
    socket.gethostname = lambda: "host"
    samebits.train_reference(job(), RUN, until=SAVED)
    with tempfile.TemporaryDirectory() as folder:
        samebits.train_reference(job(), copy := shutil.copytree(RUN, Path(folder, "run")))
        (STORED / "run.txt").write_text(steps_of(copy))


if __name__ == "__main__":
    make()
