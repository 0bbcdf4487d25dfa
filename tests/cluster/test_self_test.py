"""A lone host that fails its self-test casts doubt on the steps that its machine last took."""

import os
import subprocess
import sys

import samebits
from samebits.store import RunLog
from samebits.store.faults import Gap
from tests import jobs

FAILING = """
import sys
from samebits.arithmetic import selftest
from samebits.cli import main

selftest.KNOWN["rows"] = ""
main(sys.argv[1:])
"""


def test_they_are_kept_but_no_later_sweep_can_clear_them(tmp_path):
    samebits.train(jobs.small_job(), tmp_path, ranks=1, until=2)
    # With no threads, the ranks are forks, and inherit the wrong answer.
    env = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    command = [sys.executable, "-c", FAILING, "train", "--run", tmp_path, "--ranks", "1"]
    done = subprocess.run(command, env=env, capture_output=True, text=True, check=False)
    assert done.returncode == samebits.Diverged.exit_code and "self-test" in done.stderr
    assert RunLog.open(tmp_path).state.saved == 2
    samebits.train(None, tmp_path, ranks=1, until=3)
    assert RunLog.open(tmp_path).state.checks.gaps == (Gap(1, 2),)
