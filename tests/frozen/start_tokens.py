"""How start_tokens/ was made, once. Don't make it again.

Token 0 both starts and ends each text. Release 0.3.0 made `earlier`, and the next one `kept`.
NAME.txt has all of a run's steps: a copy of the run went on.
"""

import shutil
import socket
import sys
import tempfile
from pathlib import Path

import numpy as np

import samebits
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")


def write_inputs(folder):
    """Returns the config's path."""
    texts = ([0, *range(1 + number % 3, 4 + number % 5), 0] for number in range(40))
    np.save(folder / "t.npy", np.concatenate(list(texts)).astype(np.uint8))
    (folder / "job.toml").write_text(
        'model = {kind = "llama", dim = 8, layers = 1, heads = 2, ffn = 8, vocab = 8}\n'
        "train = {steps = 4, batch = 4, max_tp = 1}\n"
        'data = {files = "t.npy", seq = 7, documents = 0}\n'
    )
    return folder / "job.toml"


def make(name):
    socket.gethostname = lambda: "host"
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        config = write_inputs(Path(folder))
        samebits.train_reference(config, STORED / name, until=2)
        copy = shutil.copytree(STORED / name, Path(folder, "run"))
        samebits.train_reference(config, copy)
        (STORED / f"{name}.txt").write_text(steps_of(copy))


if __name__ == "__main__":
    make(sys.argv[1])
