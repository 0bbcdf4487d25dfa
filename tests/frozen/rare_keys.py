"""How rare_keys/ was made, once, by release 0.5.0. Don't make it again.

`kept` has a step with `kept_rows`, since a host was killed in it. `staged` has traces with a
`stage`. `fork` has other weights than its `parent`, and no step yet, so its spec has the phase that
it `left`. `fork.txt` has its later steps if an amendment gives it its parent's weights again.
"""

import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import samebits
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
MORE = 2
CONFIG = """\
model = {kind = "llama", vocab = 32, dim = 8, ffn = 8, layers = 2, heads = 2}
train = {steps = 1000, batch = 5, leaf_rows = 1, max_tp = 1, gradients = "integer"}
checkpoint = {keep = 2, keep_every = 0}
cluster.spot_checks = 0
[data]
seq = 8
sources.a = {kind = "zipf", seed = 1, weight = 1}
sources.b = {kind = "zipf", seed = 2, weight = 2}
"""
NEW_WEIGHT, OLD_WEIGHT = {"data.sources.b.weight": 7}, {"data.sources.b.weight": 2}
HOST = """\
import runpy, socket
socket.gethostname = lambda: "node-a"
runpy.run_module("samebits", run_name="__main__")
"""


def train_with_kills(config, run):
    def records():
        return RunLog(open_store(run)).steps()

    line = [sys.executable, "-c", HOST, "join", config, "--run", run, "--set=train.batch=1000"]
    line += ["--ranks=1", "--threads=1", "--address=127.0.0.1"]
    survivor = subprocess.Popen(line)
    while not any(each.kept_rows for each in records()):
        host, before = subprocess.Popen(line, start_new_session=True), len(records())
        while sum(len(each.rows) == 2 for each in records()[before:]) < 2:
            time.sleep(0.05)
        time.sleep(records()[-1].seconds / 3)
        os.killpg(host.pid, signal.SIGKILL)
        while len(records()[-1].rows) == 2:
            time.sleep(0.05)
    survivor.terminate()
    survivor.wait()


def freeze(scratch):
    socket.gethostname = lambda: "node-a"
    os.environ["NODE_NAME"] = "node-a"
    STORED.mkdir()
    (config := STORED / "job.toml").write_text(CONFIG)
    train_with_kills(config, scratch / "kept")
    staged = {"layout.stages": 2, "trace.first": 2, "trace.last": 2}
    samebits.train(config, scratch / "staged", ranks=2, hosts=2, until=2, overrides=staged)
    samebits.train_reference(config, scratch / "parent", until=2)
    samebits.fork(scratch / "parent", config, scratch / "fork", overrides=NEW_WEIGHT)
    for name in "kept", "staged", "parent", "fork":
        shutil.copytree(scratch / name, STORED / name, ignore=shutil.ignore_patterns("cluster"))
    samebits.amend(scratch / "fork", OLD_WEIGHT)
    for name in "kept", "staged", "fork":
        run = scratch / name
        until = samebits.status(run).step + MORE
        samebits.train_reference(samebits.stored_job(run), run, until=until)
        (STORED / f"{name}.txt").write_text(steps_of(run))


if __name__ == "__main__":
    freeze(Path(sys.argv[1]))
