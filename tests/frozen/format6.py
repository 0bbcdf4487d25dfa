"""How format6/ was made, once, by release 0.7.0, in /tmp/runs. Don't make it again.

NAME.txt has all of a run's steps: a copy of the run went on.

- `mixture` has `allow_overlap` and an amendment, which its `fork` keeps in spite of the config.
- `stated` has the hashes of a dataset class's rows.
- `imported` has `needs_weight`, and a starting tensor that its module hasn't.
- `masked` is an import whose attention has a finite mask.
- `retried` was killed with increments of steps whose integer sums were computed again.
- `staged` trained in two pipeline stages, and was killed twice with unsaved steps.
- `fleet` took the fleet's step with AdamW, frozen weights and no delay, and was killed.
- `replay` and `eval` are scratch stores of `fleet`, and receipt.json is signed with key.pub.
"""

import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np

import samebits
from samebits.arithmetic.tree import Span
from samebits.data.dataset import sample_order
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from samebits.system import machine
from tests.audit.test_signatures import key_pair
from tests.fleet import switch
from tests.frozen import uncapped_sums
from tests.frozen.callers_rows import Line
from tests.frozen.later_runs import steps_of
from tests.frozen.remarks import PLACE
from tests.frozen.row_hashes import Misread
from tests.processes import wait_for

STORED = Path(__file__).with_suffix("")
MODEL = 'model = {kind = "llama", vocab = 32, dim = 8, ffn = 8, heads = 2, layers = %d}\n'
MIXTURE = """\
train = {steps = 6, batch = 4, max_tp = 2}
optimizer.kind = "sgd"
eval.every = 2

[data]
seq = 4
held_out = "c.npy"
allow_overlap = true
sources = {a = {files = "a.npy", weight = 1}, b = {files = "b.npy", weight = 2}}
"""
STAGED = """\
train = {steps = 6, batch = 4, max_tp = 1, gradients = "integer"}
optimizer.kind = "sgd"
data = {kind = "zipf", seq = 4}
checkpoint.seconds = 1000
"""
FLEET = """\
train = {steps = 6, batch = 4, max_tp = 2, gradients = "integer", precision = "int8-max"}
lora = {rank = 2, layers = ["query"]}
data = {kind = "zipf", seq = 4}
checkpoint = {seconds = 1000, sums = true}
"""
CONFIGS = {"mixture": MODEL % 1 + MIXTURE, "staged": MODEL % 2 + STAGED, "fleet": MODEL % 1 + FLEET}
HOOKS = """\
import os, socket, time
from samebits.fleet.compute.stream import Stream
from samebits.system import machine
from samebits.training.worker import Worker
from tests.fleet import switch

def slowly(real):
    return lambda *arguments, **keys: time.sleep(0.5) or real(*arguments, **keys)

switch.turn_on()
Stream.begin_leaf, Worker.step = slowly(Stream.begin_leaf), slowly(Worker.step)
socket.gethostname, machine.processor = lambda: "host", lambda: "processor"
"""
# Only the rows of the first three steps have a target.
ROWS = {
    "x": np.arange(48, dtype="f").reshape(16, 3) / 48,
    "known": np.isin(np.arange(16), sample_order(16, 0, Span(0, 12))),
}
TOKENS = {"inputs": np.array([[0, 1, 2, 4], [3, 0, 1, 4]])}
TOKENS["targets"] = np.roll(TOKENS["inputs"], -1, 1)
RETRIED = """\
import samebits
from tests.frozen.uncapped_sums import job

saving = {"checkpoint.seconds": 1000, "checkpoint.sums": True}
samebits.train(job("sgd"), "retried", ranks=1, overrides=saving)
"""


def stated():
    return samebits.Job(Line(), Misread(3), samebits.Train(steps=4, batch=4))


def imported():
    import torch

    class Penalized(torch.nn.Linear):
        def forward(self, x, known):
            errors = super().forward(x)[:, 0].square() * known
            return errors.sum() / known.sum().clamp(min=1) + self.weight.square().sum()

    torch.manual_seed(0)
    model, _ = samebits.from_torch(module := Penalized(3, 1))
    weights = {name: x.numpy() for name, x in module.state_dict().items()}
    train = samebits.Train(steps=4, batch=4, gradients="integer")
    return samebits.Job(model, ROWS, train, weights=weights | {"other": np.ones(2, "f")})


def masked():
    from tests.interop.pytorch.test_finite_masks import OnTokens

    model, weights = samebits.from_torch(OnTokens(-1e4))
    return samebits.Job(model, TOKENS, samebits.Train(steps=4, batch=2), weights=weights)


def keep(run, job=None, until=None):
    shutil.copytree(run, STORED / run, ignore=shutil.ignore_patterns("cluster"))
    samebits.train_reference(job, run, until=until)
    (STORED / f"{run}.txt").write_text(steps_of(run))


def on_two_hosts(run):
    return "-m", "samebits", "train", f"{run}.toml", f"--run={run}", "--ranks=2", "--hosts=2"


def train_and_kill(run, is_time, *line):
    job = subprocess.Popen([sys.executable, *line], process_group=0)
    wait_for(lambda: is_time(RunLog(open_store(run)).state), "the steps")
    os.killpg(job.pid, signal.SIGKILL)
    job.wait()


def make_scratch_stores():
    wait_for(lambda: samebits.status("fleet").condition == "down", "the leases to run out")
    private, _ = key_pair(Path("key"))
    receipt = samebits.replay("fleet", 3, 3, ranks=1, scratch="replay", sign=private)
    (STORED / "receipt.json").write_bytes(msgspec.json.encode(receipt))
    (STORED / "key.pub").write_text(f"{receipt.signer}\n")
    samebits.evaluate("fleet", "a.npy", seq=4, ranks=1, scratch="eval")
    for name in "replay", "eval":
        shutil.copytree(name, STORED / name, ignore=shutil.ignore_patterns("cluster"))


if __name__ == "__main__":
    os.mkdir(PLACE)
    os.chdir(PLACE)
    STORED.mkdir()
    for name, power in ("a", 2), ("b", 3), ("c", 4):
        np.save(STORED / name, (np.arange(41) ** power % 31).astype("u2"))
    for name, text in CONFIGS.items():
        (STORED / f"{name}.toml").write_text(text)
    shutil.copytree(STORED, ".", dirs_exist_ok=True)
    Path("sitecustomize.py").write_text(HOOKS)
    os.environ |= {"PYTHONPATH": f"{PLACE}:{STORED.parents[2]}", "NODE_NAME": "a"}
    socket.gethostname, machine.processor = lambda: "host", lambda: "processor"
    switch.turn_on()

    samebits.train_reference("mixture.toml", "mixture", until=2)
    samebits.amend("mixture", {"optimizer.lr": 0.01, "data.sources.b.weight": 3})
    samebits.train_reference("mixture.toml", "mixture", until=3)
    samebits.fork("mixture", "mixture.toml", "fork")
    samebits.train_reference("mixture.toml", "fork", until=4)
    keep("mixture")
    keep("fork", "mixture.toml")
    samebits.train_reference(stated(), "stated", until=2)
    keep("stated", stated())
    samebits.train_reference(imported(), "imported", until=2)
    keep("imported", imported(), until=3)
    samebits.train_reference(masked(), "masked", until=2)
    keep("masked", masked())
    train_and_kill("retried", lambda state: state.saved >= uncapped_sums.BURST, "-c", RETRIED)
    keep("retried", uncapped_sums.job("sgd"))

    samebits.train_reference("staged.toml", "staged", until=1)
    line = *on_two_hosts("staged"), "--set=layout.stages=2"
    for step in 2, 3:
        train_and_kill("staged", lambda state, step=step: state.step >= step, *line)
    keep("staged", "staged.toml")
    train_and_kill("fleet", lambda state: state.saved >= 3, *on_two_hosts("fleet"))
    make_scratch_stores()
    keep("fleet", "fleet.toml")
    shutil.rmtree(PLACE)
