import os
import subprocess
import sys

import pytest

from tests.jobs import ROOT

SCRIPT = """
import os, signal, sys, threading
import samebits
from tests.processes import descendants
from tests.training.test_inherited import Line, Rows

def kill_the_fork_server(record):
    if record.step == 1:
        (pid,) = [pid for pid, name in descendants(os.getpid()).items() if name == "sb-forks"]
        os.kill(pid, signal.SIGKILL)

job = samebits.Job(Line(), Rows(), samebits.Train(steps=10**6, batch=4))
vars(job)["lock"] = threading.Lock()  # It can't be pickled.
try:
    samebits.train(job, sys.argv[1], ranks=1, on_step=kill_the_fork_server)
except samebits.SamebitsError as error:
    print(error.exit_code, error)
"""


@pytest.mark.slow
def test_a_job_that_cant_be_pickled_ends_with_the_code_for_another_try(tmp_path):
    line, environment = [sys.executable, "-c", SCRIPT, tmp_path], {"OPENBLAS_NUM_THREADS": "1"}
    said = subprocess.check_output(
        line, cwd=ROOT, env=os.environ | environment, text=True, timeout=120
    )
    assert said.startswith("75 The fork server was killed by SIGKILL")
