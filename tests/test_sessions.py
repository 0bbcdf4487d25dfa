"""Tests kill their launchers' sessions: all at one moment, and none of other tests."""

import os
import signal
import subprocess
import sys

from tests.cluster.real import kill, session
from tests.processes import is_still, wait_for

ANOTHER_TEST = """
import subprocess
launcher = subprocess.Popen(["cat"], start_new_session=True)
print(launcher.pid, flush=True)
launcher.wait()
"""


def test_a_session_is_ours_only_if_we_started_its_leader():
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "start_new_session": True}
    with subprocess.Popen([sys.executable, "-c", ANOTHER_TEST], **pipes) as ours:
        theirs = int(ours.stdout.readline())
        assert session(ours.pid) == [ours.pid] and session(theirs) == []


def test_a_launcher_never_learns_that_another_was_killed_before_it(monkeypatch, tmp_path):
    first = subprocess.Popen(["sleep", "900"], stdout=subprocess.PIPE, start_new_session=True)
    watching = ["sh", "-c", "read line; : > learned"]
    second = subprocess.Popen(watching, stdin=first.stdout, cwd=tmp_path, start_new_session=True)
    send = os.kill

    def as_if_starved(pid, number):
        send(pid, number)
        if (pid, number) == (first.pid, signal.SIGKILL):
            first.wait()
            wait_for(lambda: is_still(second.pid), "the second to do what it will")

    monkeypatch.setattr(os, "kill", as_if_starved)
    with first, second:
        kill(first.pid, second.pid)
    assert second.returncode == -signal.SIGKILL and not (tmp_path / "learned").exists()
