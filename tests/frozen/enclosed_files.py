"""How enclosed_files/ was made, once, by the release after 0.3.0. Don't make it again.

It is a backup, on amended_runs/inputs, that took `specs/` and `sources/` before an amendment.
enclosed_files.txt has all steps of the run itself.
"""

import os
import shutil
import socket
import sys
from pathlib import Path

import samebits
from tests.frozen.amended_runs import INPUTS
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
EARLY = "specs", "sources"


def freeze(scratch):
    os.chdir(shutil.copytree(INPUTS, scratch / "inputs"))
    socket.gethostname = lambda: "node-a"
    samebits.train_reference("mixture.toml", run := scratch / "run", until=2)
    for folder in EARLY:
        shutil.copytree(run / folder, STORED / folder)
    samebits.amend(run, {"data.sources.b.weight": 2, "optimizer.lr": 0.01})
    samebits.train_reference("mixture.toml", run, until=4)
    left_out = shutil.ignore_patterns(*EARLY, "cluster")
    shutil.copytree(run, STORED, ignore=left_out, dirs_exist_ok=True)
    samebits.train_reference("mixture.toml", run)
    STORED.with_suffix(".txt").write_text(steps_of(run))


if __name__ == "__main__":
    freeze(Path(sys.argv[1]))
