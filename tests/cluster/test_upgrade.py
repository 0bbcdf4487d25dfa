"""Hosts of the first release meet today's, and a run is upgraded in the middle."""

import subprocess
import sys

import pytest

import samebits
from tests import needs
from tests.cluster.real import CONFIG

FIRST_RELEASE = "b7f91ac"


@pytest.fixture
def first_release(tmp_path):
    """The start of a command line that runs it, built from this repository's history."""
    archive, site = tmp_path / "first.tar", tmp_path / "site"
    archive.write_bytes(needs.commit(FIRST_RELEASE))
    needs.package_index()
    install = [sys.executable, "-m", "pip", "install", "--no-deps", "--target", site, archive]
    subprocess.run(install, check=True)
    return ["env", f"PYTHONPATH={site}", sys.executable, "-m", "samebits"]


def test_the_other_release_is_refused_alone_and_an_upgrade_loses_no_step(run, first_release):
    def old_host():
        line = ["join", str(CONFIG), "--run", run.url, "--ranks=1", "--address=127.0.0.1"]
        return run.adopt([*first_release, *line])

    def refused_alone(start):
        before = run.goes_on(2)
        output = start().ends_with(2)
        assert "samebits protocol" in output and before.current.leader in output
        assert "stop every host" in output and "Traceback" not in output
        assert run.goes_on(2).generation == before.generation

    old_host(), old_host()
    refused_alone(lambda: run.join(1))
    run.stop()
    run.join(1), run.join(2)
    refused_alone(old_host)
    run.stop()
    assert run.redid_nothing() and not samebits.verify(run.url).problems
