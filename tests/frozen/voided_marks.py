"""How voided_marks/ was made, once, by the first release that marks folders. Don't make it again.

It was rewound from step 8 to 5, and its log was then restored from a backup of step 2, whose
checkpoint is gone. Only the file `voided` says that the checkpoint of step 8 was given up.
"""

import shutil
import socket
import sys
from pathlib import Path

import samebits
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
CONFIG = """\
model = {kind = "llama", vocab = 32, dim = 8, ffn = 8, layers = 1, heads = 2}
train = {steps = 10, batch = 4, max_tp = 1}
data = {kind = "zipf", seq = 4}
optimizer.kind = "sgd"
"""


def freeze(scratch):
    socket.gethostname = lambda: "node-a"
    STORED.mkdir()
    (config := STORED / "job.toml").write_text(CONFIG)
    run = scratch / "run"
    samebits.train_reference(config, run, until=2)
    shutil.copytree(run / "log", scratch / "log")
    for until in 5, 8:
        samebits.train_reference(config, run, until=until)
    samebits.prune(run, [2])
    samebits.rewind(run, 5)
    shutil.rmtree(run / "log")
    shutil.copytree(scratch / "log", run / "log")
    shutil.rmtree(run / "cluster", ignore_errors=True)
    shutil.copytree(run, STORED / "run")
    samebits.train_reference(config, run)
    (STORED / "steps.txt").write_text(steps_of(run))


if __name__ == "__main__":
    freeze(Path(sys.argv[1]))
