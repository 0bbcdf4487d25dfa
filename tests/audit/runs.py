"""Small real runs for the audit tools to look at."""

import time
from pathlib import Path

import msgspec
import numpy as np

import samebits
from samebits.store import open_store
from samebits.store.log.entries import Steps
from samebits.store.log.lease import Lease, read_lease, write_lease
from samebits.store.log.run_log import RunLog
from tests import jobs

CONFIG = """
[model]
kind = "llama"
dim = 16
layers = 1
heads = 4
ffn = 32
vocab = 50
dropout = 0.1
[data]
files = "tokens.npy"
seq = 8
[train]
steps = 20
batch = 6
[checkpoint]
every = 4
"""


def make_run(folder):
    """Twelve steps, with checkpoints of steps 4, 8 and 12, in `folder`/run."""
    np.save(folder / "tokens.npy", np.random.default_rng(0).integers(0, 50, 2000, np.uint16))
    (folder / "job.toml").write_text(CONFIG)
    samebits.train_reference(folder / "job.toml", folder / "run", until=12)
    return folder / "run"


def contents(folder):
    return {path: path.read_bytes() for path in Path(folder).rglob("*") if path.is_file()}


def command(*words, cwd=None):
    done = jobs.samebits(*words, cwd=cwd)
    assert "Traceback" not in done.stderr, done.stderr
    return done


def rewrite(run, change):
    """Does what a careful forger would: changes entries, and builds a sound chain of them."""
    entries = [record.entry for record in RunLog.open(run).history()]
    store = open_store(run)
    store.delete("log")
    log = RunLog(store)
    for entry in map(change, entries):
        assert log.append(entry)


def with_step(step, **fields):
    """A change for `rewrite`: other values in one step's record."""

    def change(entry):
        if not isinstance(entry, Steps):
            return entry
        records = (
            msgspec.structs.replace(r, **fields) if r.step == step else r for r in entry.records
        )
        return Steps(entry.generation, tuple(records))

    return change


def lead(log, activity="recovering", ahead=0.0, seconds=1000.0):
    """Writes the lease of a leader that is alive, and whose clock may be `ahead`."""
    number, at = read_lease(log.store).number + 1, time.time() + ahead
    lease = Lease(number, "ada", "127.0.0.1:1", activity=activity, seconds=seconds, time=at)
    write_lease(log.store, msgspec.structs.replace(lease, entries=log.state.entries))
