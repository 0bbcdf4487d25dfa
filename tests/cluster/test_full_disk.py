"""A store on a small file system that really fills up."""

import errno
import subprocess
from pathlib import Path

import pytest

from tests import needs


@pytest.fixture
def disk(tmp_path):
    """It is mounted in a namespace of its own, so it can't outlive the test."""
    script = 'mount -t tmpfs -o size=64m small "$0" && echo ready && exec cat'
    (tmp_path / "disk").mkdir()
    command = [needs.program("unshare"), "--mount", "sh", "-c", script, tmp_path / "disk"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if holder.stdout.readline() != b"ready\n":
            needs.missing("mounting a file system needs root")
        yield Path(f"/proc/{holder.pid}/root{tmp_path}/disk")


def fill(filler):
    with filler.open("ab", buffering=0) as file, pytest.raises(OSError) as full:
        while True:
            file.write(bytes(1 << 20))
    assert full.value.errno == errno.ENOSPC


@pytest.mark.slow
def test_a_full_disk_halts_the_job_with_the_cause_and_loses_nothing_saved(run, disk):
    run.url = str(disk / "run")
    launcher = run.train(2, 4, cluster__timeout=2)
    saved = run.goes_on().latest.step
    run.wait(lambda: fill(disk / "filler") or launcher.poll() is not None, "the job to halt")
    output = launcher.ends_with(75)
    assert "No space left on device" in output and "Traceback" not in output
    (disk / "filler").unlink()
    state = run.state
    assert state.latest.step >= saved
    run.train(1, 3)
    assert run.goes_on(after=state.generation).current.checkpoint == state.latest
    run.stop()
