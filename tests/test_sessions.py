"""Tests kill their launchers' sessions at the end, and must not hit those of other tests."""

import subprocess
import sys

from tests.cluster.real import session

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
