"""A lone host that fails its self-test casts doubt on the steps that its machine last took."""

import os
import subprocess
import sys

import pytest

import samebits
from samebits.store import RunLog
from tests import jobs

FAILING = """
import sys
from samebits.arithmetic import selftest
from samebits.cli import main

selftest.KNOWN["rows"] = ""
main(sys.argv[1:])
"""


@pytest.mark.parametrize(("machine", "kept"), [("first", 0), ("other", 2)])
def test_it_voids_only_the_steps_of_its_own_machine(machine, kept, tmp_path, monkeypatch):
    monkeypatch.setenv("NODE_NAME", "first")
    samebits.train(jobs.small_job(), tmp_path, ranks=1, until=2)
    # With no threads, the ranks are forks, and inherit the wrong answer.
    env = os.environ | {"NODE_NAME": machine, "OPENBLAS_NUM_THREADS": "1"}
    command = [sys.executable, "-c", FAILING, "train", "--run", tmp_path, "--ranks", "1"]
    done = subprocess.run(command, env=env, capture_output=True, text=True, check=False)
    assert done.returncode == samebits.Diverged.exit_code and "self-test" in done.stderr
    assert RunLog.open(tmp_path).state.step == kept
