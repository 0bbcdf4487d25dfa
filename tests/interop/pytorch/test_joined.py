"""Hosts that join together, each in a process of its own, check an import once between them."""

import subprocess
import sys
from pathlib import Path

import pytest

import samebits
from tests.interop.pytorch.test_check import Net, job_of
from tests.interop.pytorch.test_runs import digests

pytestmark = pytest.mark.slow

HOST = """
import os, signal, sys
from pathlib import Path

import samebits
from samebits.api import training
from tests.interop.pytorch.test_check import Net, hooks_a_node, job_of

folder, case = Path(sys.argv[1]), sys.argv[2]

def check(job, real=training.require_as_in_pytorch):
    print("checking", flush=True)
    if case == "killed" and not (folder / "killed").exists():
        (folder / "killed").touch()
        os.kill(os.getpid(), signal.SIGKILL)
    real(job)

training.require_as_in_pytorch = check
job = job_of(Net(hooks_a_node) if case == "wrong" else Net(), steps=2)
print("ready", flush=True)
sys.stdin.read()
hosts = 2 if case == "killed" else 3
samebits.join(job, folder / "run", ranks=1, min_hosts=hosts, address="127.0.0.1")
"""


def joined(folder, case):
    """The exit code and the output of each of three hosts."""
    command, pipe = [sys.executable, "-c", HOST, str(folder), case], subprocess.PIPE
    streams = {"stdin": pipe, "stdout": pipe, "stderr": subprocess.STDOUT, "text": True}
    hosts = [subprocess.Popen(command, cwd=Path(__file__).parents[3], **streams) for _ in range(3)]
    try:
        for host in hosts:
            assert "ready\n" in host.stdout
        for host in hosts:
            host.stdin.close()
        return sorted((host.wait(), host.stdout.read()) for host in hosts)
    finally:
        for host in hosts:
            with host:
                host.kill()


def alone(run):
    samebits.train_reference(job_of(Net(), steps=2), run)
    return digests(run)


def test_one_host_checks_for_all(tmp_path):
    hosts = joined(tmp_path, "right")
    assert [code for code, _ in hosts] == [0, 0, 0], hosts
    assert sum("checking" in output for _, output in hosts) == 1
    assert digests(tmp_path / "run") == alone(tmp_path / "alone")


def test_every_host_refuses_a_wrong_import(tmp_path):
    for code, output in joined(tmp_path, "wrong"):
        assert code == 1 and "differs from PyTorch" in output
    assert not list(tmp_path.glob("run/log/*"))


def test_the_others_check_if_that_host_dies(tmp_path):
    hosts = joined(tmp_path, "killed")
    assert [code for code, _ in hosts] == [-9, 0, 0], hosts
    assert all("checking" in output for _, output in hosts)
    assert digests(tmp_path / "run") == alone(tmp_path / "alone")
