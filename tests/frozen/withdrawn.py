"""How withdrawn/ was made, once, by the release after 0.3.0. Don't make it again.

It is a fork, on amended_runs/inputs, that stopped at step 9. withdrawn.txt has all of its steps.
"""

import os
import shutil
import socket
import sys
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

import samebits
from tests.frozen.amended_runs import INPUTS
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
HELD_OUT = {"data.held_out": "cleaned.npy"}


def freeze(scratch):
    os.chdir(shutil.copytree(INPUTS, scratch / "inputs"))
    socket.gethostname = lambda: "node-a"
    samebits.train_reference("mixture.toml", scratch / "parent", until=2)
    samebits.fork(scratch / "parent", "mixture.toml", STORED)
    samebits.amend(STORED, {"optimizer.lr": 0.5})
    samebits.amend(STORED, withdraw=True)
    samebits.train_reference("mixture.toml", STORED, until=4)
    samebits.amend(STORED, {"data.sources.b.weight": 20})
    samebits.amend(STORED, {"data.sources.b.weight": 2, "train.batch": 5})
    killed = patch.object(samebits.store, "write_shards", side_effect=SystemExit)
    with suppress(SystemExit), killed:
        samebits.train_reference("mixture.toml", STORED, until=7)
    samebits.amend(STORED, {"train.skip": [10], "optimizer.lr": 0.01})
    samebits.rewind(STORED, 5)
    samebits.train_reference("mixture.toml", STORED, until=9, overrides=HELD_OUT)
    shutil.rmtree(STORED / "cluster", ignore_errors=True)
    samebits.train_reference(None, copy := shutil.copytree(STORED, scratch / "copy"))
    STORED.with_suffix(".txt").write_text(steps_of(copy))


if __name__ == "__main__":
    freeze(Path(sys.argv[1]))
