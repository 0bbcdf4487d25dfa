"""How linked_run/ was made, once, by release 0.4.0. Don't make it again.

The run's `checkpoints` was a link to disk/. Its log repeated a void that was found apart, and has a
user's rewind. It then lost a second void, of the checkpoint that fork/ took. steps.txt has all 12
steps. The voids are written here, not by a job.
"""

import os
import shutil
import socket
import tempfile
from pathlib import Path

import samebits
from samebits.store.log.entries import Rewound
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Fault, Suspect
from tests.frozen.later_runs import steps_of
from tests.frozen.thinned import CONFIG

STORED = Path(__file__).with_suffix("")


def train(run, until, machine="sound"):
    os.environ["NODE_NAME"] = machine
    samebits.train_reference(STORED / "job.toml", run, until=until)


def void(run, machine, kept):
    log = RunLog.open(run)
    number, last = log.state.generation, log.state.step
    later = tuple((c.step, c.generation) for c in log.state.checkpoints if c.step > kept)
    hosts, text = (Suspect(f"{machine}-0", machine, confirmed=True),), f"Host {machine}-0 is wrong."
    fault = Fault(number, last, hosts, text, kept, last, later, number, set_aside=later)
    log.append(Rewound(kept, text, fault=fault, settles=True))


def make(folder):
    run = folder / "run"
    train(run, 2)
    shutil.rmtree(run / "cluster")
    (run / "checkpoints").symlink_to((run / "checkpoints").rename(folder / "disk"))
    train(run, 5, "a")
    backup = shutil.copytree(run / "log", folder / "backup")
    samebits.rewind(run, 2)
    train(run, 3, "a")
    void(run, "a", 2)
    shutil.rmtree(run / "log")
    backup.rename(run / "log")
    train(run, 7)
    samebits.rewind(run, 7)
    train(run, 9, "b")
    samebits.fork(run, STORED / "job.toml", folder / "fork")
    void(run, "b", 7)
    max(run.glob("log/*/*.json")).unlink()
    (run / "checkpoints").unlink()
    shutil.rmtree(run / "cluster")


if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    STORED.mkdir()
    (STORED / "job.toml").write_text(CONFIG)
    with tempfile.TemporaryDirectory() as whole:
        train(whole, 12)
        (STORED / "steps.txt").write_text(steps_of(whole))
    with tempfile.TemporaryDirectory() as made:
        make(Path(made))
        shutil.copytree(made, STORED, dirs_exist_ok=True)
