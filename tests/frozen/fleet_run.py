"""How fleet_run/ was made, once, with log format 6. Don't make it again.

Hosts a and b began it with the fleet's step. Then c joined, d failed its self-test as it joined,
the leader was killed, and another host had a notice. The last was killed after an increment.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import samebits
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests.frozen.later_runs import steps_of
from tests.processes import wait_for

STORED, MORE = Path(__file__).with_suffix(""), 3
CONFIG = """\
model = {kind = "llama", vocab = 32, dim = 8, ffn = 8, layers = 1, heads = 2, tied = true}
train = {steps = 100000, batch = 4, leaf_rows = 1, gradients = "integer", delay = 1}
optimizer.kind = "muon"
data = {kind = "zipf", seq = 8}
checkpoint = {seconds = 1000, sums = true, keep_every = 0}
"""
HOOKS = """\
import os, socket, time
from samebits.arithmetic import selftest
from samebits.fleet.compute.stream import Stream
from tests.fleet import switch

def begin_leaf(*arguments, real=Stream.begin_leaf):
    time.sleep(1)
    real(*arguments)

def check():
    raise selftest.WrongAnswer("The self-test got wrong bits.")

switch.turn_on()
Stream.begin_leaf, socket.gethostname = begin_leaf, lambda: os.environ["NODE_NAME"]
if os.environ["NODE_NAME"] == "d":
    selftest.check = check
"""


def state():
    return RunLog(open_store("run")).state


def join(name, *more):
    line = ["join", "job.toml", "--run=run", "--ranks=1", "--threads=1", "--address=127.0.0.1"]
    names = {"NODE_NAME": name, "PYTHONPATH": f"{Path.cwd()}:{STORED.parents[2]}"}
    command = [sys.executable, "-m", "samebits", *line, *more]
    return subprocess.Popen(command, env=os.environ | names, process_group=0)


def goes_on(hosts):
    wait_for(lambda: state().current and len(state().current.hosts) == hosts, f"{hosts} hosts")
    step = state().saved + 1
    wait_for(lambda: state().saved >= step, "a step")


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    Path("job.toml").write_text(CONFIG)
    Path("sitecustomize.py").write_text(HOOKS)
    hosts = {name: join(name, "--min-hosts=1") for name in "ab"}
    goes_on(2)
    hosts["c"] = join("c")
    goes_on(3)
    assert join("d").wait() == samebits.Diverged.exit_code
    goes_on(3)
    os.killpg(hosts.pop(state().current.leader[0]).pid, signal.SIGKILL)
    goes_on(2)
    leader = hosts.pop(state().current.leader[0])
    hosts.popitem()[1].terminate()
    goes_on(1)
    wait_for(lambda: state().latest.is_increment, "an increment")
    os.killpg(leader.pid, signal.SIGKILL)
    leader.wait()
    shutil.copytree("run", STORED / "run", ignore=shutil.ignore_patterns("cluster"))
    shutil.copy("job.toml", STORED)
    samebits.train_reference("job.toml", "whole", until=state().step + MORE)
    (STORED / "steps.txt").write_text(steps_of("whole"))
