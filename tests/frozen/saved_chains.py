"""How saved_chains/ was made, once, by release 0.5.0. Don't make it again.

`interim` ends in increments that are built on an interim save. `undone` is that run after a rewind
to step 0 and its undoing, which left marks on the chain. `cut_off` is a backup that was stopped
after its commit, with its new entries still in `log-incoming/`.
"""

import shutil
import socket
import sys
from contextlib import suppress
from pathlib import Path
from unittest import mock

import samebits
from samebits.store.log.run_log import RunLog
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
NAMES, MORE = ("interim", "undone", "cut_off"), 3
CONFIG = """\
model = {kind = "llama", vocab = 32, dim = 8, ffn = 8, layers = 1, heads = 2}
train = {steps = 100000, batch = 512, max_tp = 1, gradients = "integer"}
data = {kind = "zipf", seq = 8}
checkpoint = {seconds = 1000, sums = true, keep_every = 0}
cluster.spot_checks = 0
eval.every = 3
"""


class Enough(Exception):
    pass


def stop_after_an_interim_save(run):
    def on_event(_):
        state = RunLog.open(run).state
        bases = {each.place for each in state.checkpoints if each.interim}
        if state.latest and state.latest.base in bases:
            raise Enough

    with suppress(Enough):
        samebits.train(STORED / "job.toml", run, ranks=1, threads=1, on_event=on_event)


def freeze(scratch):
    socket.gethostname = lambda: "node-a"
    STORED.mkdir()
    (config := STORED / "job.toml").write_text(CONFIG)
    run, undone, cut_off = (scratch / name for name in NAMES)
    samebits.train_reference(config, run, until=2)
    samebits.backup(run, cut_off)
    stop_after_an_interim_save(run)
    with (
        mock.patch("samebits.store.restores.incoming.finish_incoming", side_effect=Enough),
        suppress(Enough),
    ):
        samebits.backup(run, cut_off)
    last = samebits.status(run).step
    shutil.copytree(run, undone)
    samebits.rewind(undone, 0)
    samebits.recover(undone, last)
    for name in NAMES:
        shutil.copytree(scratch / name, STORED / name, ignore=shutil.ignore_patterns("cluster"))
    samebits.train_reference(config, run, until=last + MORE)
    (STORED / "steps.txt").write_text(steps_of(run))


if __name__ == "__main__":
    freeze(Path(sys.argv[1]))
