"""examples/slurm.sbatch, with stand-ins for Slurm's commands."""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

import samebits
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests import needs
from tests.cluster.real import CONFIG
from tests.frozen.starting_weights import SQUARE, TwoLayers
from tests.processes import PATIENCE, wait_for

SCRIPT = Path(__file__).parents[2] / "examples/slurm.sbatch"
SAMEBITS = f'exec "{sys.executable}" -m samebits "$@"'


def stand_ins(folder, commands, nodes):
    """Writes each command as a script, and returns a job's environment that finds them first."""
    for name, line in commands.items():
        (folder / name).write_text(f"#!/bin/sh\n{line}\n")
        (folder / name).chmod(0o755)
    slurm = {"SLURM_JOB_NUM_NODES": str(nodes), "SLURM_JOB_ID": "7"}
    return os.environ | slurm | {"PATH": f"{folder}:{os.environ['PATH']}"}


@pytest.mark.parametrize(("until", "code"), [(2, 0), (1, 2)])
def test_a_refused_host_fails_the_job_only_if_the_run_is_unfinished(tmp_path, until, code):
    job = samebits.Job(TwoLayers(shared=False), {"x": SQUARE}, samebits.Train(2, 2))
    samebits.train_reference(job, tmp_path / "run", until=until)
    environment = stand_ins(tmp_path, {"srun": "exit 2", "samebits": SAMEBITS}, nodes=3)
    line = [needs.program("bash"), SCRIPT, "job.toml", tmp_path / "run"]
    assert subprocess.run(line, env=environment, check=False).returncode == code


@pytest.mark.slow
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1])
def test_a_signal_to_the_task_alone_saves_and_requeues(tmp_path, number):
    """That is how Slurm signals where it tracks tasks by cgroup."""
    commands = {
        "srun": 'while [ "$1" != bash ]; do shift; done; echo $$ > task; exec "$@"',
        "scontrol": 'echo "$@" > requeued',
        "samebits": SAMEBITS,
    }
    environment = stand_ins(tmp_path, commands, nodes=1)
    line = [needs.program("bash"), SCRIPT, CONFIG, "run", "--ranks=1", "--address=127.0.0.1"]
    line += ["--set=checkpoint.every=100000"]
    job = subprocess.Popen(line, cwd=tmp_path, env=environment, start_new_session=True)
    try:
        wait_for(lambda: RunLog(open_store(tmp_path / "run")).state.step, "a step")
        os.kill(int((tmp_path / "task").read_text()), number)
        assert job.wait(PATIENCE) == 75
    finally:
        with suppress(ProcessLookupError):
            os.killpg(job.pid, signal.SIGKILL)
    state = RunLog.open(tmp_path / "run").state
    assert state.saved == state.step and (tmp_path / "requeued").read_text() == "requeue 7\n"
