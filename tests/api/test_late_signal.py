"""A signal stops a script even if its job had nothing left to do."""

import subprocess
import sys

import pytest

import samebits
from tests.audit.runs import make_run
from tests.jobs import ROOT

SCRIPT = """
import os, signal, sys
import samebits

def preempt(record):
    if record.step == 2:
        os.kill(os.getpid(), signal.SIGTERM)

signal.signal(signal.SIGTERM, lambda *_: None)
try:
    getattr(samebits, sys.argv[3])(sys.argv[1], sys.argv[2], until=2, on_step=preempt, **{keys})
except samebits.Stopped as stopped:
    print(stopped.outcome.saved)
    raise
"""


@pytest.mark.slow
@pytest.mark.parametrize("threads", ["1", "2"])  # With a second, the job runs in a new interpreter.
@pytest.mark.parametrize(("call", "keys"), [("train", {"ranks": 1}), ("train_reference", {})])
def test_a_signal_in_the_last_step_of_a_stage_stops_the_script(
    tmp_path, monkeypatch, call, keys, threads
):
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", threads)
    line = [sys.executable, "-c", SCRIPT.format(keys=keys), ROOT / "examples/tiny.toml"]
    done = subprocess.run([*line, tmp_path, call], capture_output=True, text=True, check=False)
    assert (done.returncode, done.stdout) == (75, "2\n"), done.stderr


BETWEEN = """
import os, signal, sys
from samebits.api.reference_generation import ReferenceGeneration
from samebits.cli import main

resume, calls = ReferenceGeneration._resume, []

def signalled(*arguments):
    calls.append(0)
    if len(calls) == 2:
        os.kill(os.getpid(), signal.SIGINT)
    return resume(*arguments)

ReferenceGeneration._resume = signalled
main(["reference", sys.argv[1], "--run", sys.argv[2]])
"""


@pytest.mark.slow
def test_the_reference_takes_a_signal_between_two_generations(tmp_path):
    run = make_run(tmp_path)
    samebits.amend(run, ["optimizer.lr=0.01"], step=15)
    line = [sys.executable, "-c", BETWEEN, tmp_path / "job.toml", run]
    done = subprocess.run(line, capture_output=True, text=True, check=False)
    assert (done.returncode, samebits.status(run).saved) == (75, 15), done.stderr
