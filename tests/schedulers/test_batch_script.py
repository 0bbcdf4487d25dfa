"""The exit code of examples/slurm.sbatch, with a stand-in for `srun` that gives its tasks' code."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import samebits
from tests import needs
from tests.frozen.starting_weights import SQUARE, TwoLayers

SCRIPT = Path(__file__).parents[2] / "examples/slurm.sbatch"


@pytest.mark.parametrize(("until", "code"), [(2, 0), (1, 2)])
def test_a_refused_host_fails_the_job_only_if_the_run_is_unfinished(tmp_path, until, code):
    job = samebits.Job(TwoLayers(shared=False), {"x": SQUARE}, samebits.Train(2, 2))
    samebits.train_reference(job, tmp_path / "run", until=until)
    commands = {"srun": "exit 2", "samebits": f'exec "{sys.executable}" -m samebits "$@"'}
    for name, line in commands.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{line}\n")
        (tmp_path / name).chmod(0o755)
    environment = os.environ | {"PATH": str(tmp_path), "SLURM_JOB_NUM_NODES": "3"}
    line = [needs.program("bash"), SCRIPT, "job.toml", tmp_path / "run"]
    assert subprocess.run(line, env=environment, check=False).returncode == code
