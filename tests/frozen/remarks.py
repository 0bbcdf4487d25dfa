"""How remarks/ was made, once, by release 0.7.0. Don't make it again.

Its runs have the entries that format 6 gave types of their own. undecided/ has their steps.

- `disputed`: step 4 was pinned, b redid step 7 wrongly, c rechecked it, and b was readmitted.
- `objected`, `lifted`: one fork of it, during that dispute and after it. All were in /tmp/runs.
- `vouched`: undecided/ after a rewind by release 0.4.0, whose Python is this program's argument.
  A start logged the dropped evidence, and a user vouched.
- `fed`: `recover` gave up the rows of step 2. fed.txt has five steps.
- `swept`: a doubt about b, which a sweep lifted. The hosts' entries are written here, not by a job.
"""

import os
import shutil
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

import samebits
from samebits.reference.trainer import Reference
from samebits.store.log.entries import Ended, Generation, Rewound, Steps, Swept
from samebits.store.log.parts import Host
from samebits.store.log.run_log import RunLog
from samebits.system import machine
from samebits.trust.faults import Fault, Passed, Suspect
from tests.frozen import format4, undecided
from tests.frozen.later_runs import steps_of

STORED, PLACE = Path(__file__).with_suffix(""), "/tmp/runs"
CONFIG = undecided.STORED / "job.toml"


def train(run, until=None):
    job = format4.job("fed") if Path(run).name == "fed" else CONFIG
    samebits.train_reference(job, run, until=until, overrides={"checkpoint.every": 4})


def on(name, run, until=None):
    with patch.dict(os.environ, NODE_NAME=name), suppress(samebits.Diverged):
        train(run, until)


def keep(run, name=None):
    shutil.copytree(run, STORED / (name or run), ignore=shutil.ignore_patterns("cluster"))


def make_disputed():
    on("a", "disputed", 6)
    on("a", "disputed", 4)
    samebits.fork("disputed", CONFIG, "fork")
    on("a", "disputed", 8)
    samebits.rewind("disputed", 7)
    with patch.object(Reference, "_update"):
        on("b", "disputed")
    keep("fork", "objected")
    on("c", "disputed", 8)
    samebits.readmit("disputed", ["b"])
    keep("fork", "lifted")
    keep("disputed")


def make_vouched(python):
    shutil.copytree(undecided.STORED / "run", "vouched")
    subprocess.run([python, "-m", "samebits", "rewind", "vouched", "--to=4"], check=True)
    on("a", "vouched")
    samebits.vouch("vouched", "I replayed them.")
    keep("vouched")


def make_fed():
    on("a", "fed", 2)
    max(Path("fed").glob("rows/*/*")).unlink()
    samebits.recover("fed")
    on("a", "fed", 3)
    keep("fed")
    on("a", "fed", 5)
    (STORED / "fed.txt").write_text(steps_of("fed"))


def make_swept():
    on("a", "whole")
    on("a", "swept", 1)
    log, steps = RunLog.open("swept"), tuple(samebits.committed_steps("whole"))
    hosts = Host("a-0", 1, hostname="a"), Host("b-0", 1, hostname="b")
    fault = Fault(2, 3, (Suspect("b-0", "b", confirmed=False),), "It differed.", 1, 3, (), 2)
    for entry in (
        Generation(2, "a-0", hosts, log.state.latest),
        Steps(2, steps[1:3], Passed(10, 1)),
        Rewound(1, fault=fault, settles=True),
        Generation(3, "a-0", (hosts[0], Host("b-1", 1, hostname="b/0")), log.state.latest),
        Steps(3, steps[1:8], Passed(10, 7)),
        Swept(("b",)),
        Ended(3, "stopped"),
    ):
        assert log.append(entry)
    keep("swept")


if __name__ == "__main__":
    socket.gethostname, machine.processor = lambda: "host", lambda: "processor"
    os.mkdir(PLACE)
    os.chdir(PLACE)
    make_disputed()
    make_vouched(sys.argv[1])
    make_fed()
    make_swept()
    shutil.rmtree(PLACE)
