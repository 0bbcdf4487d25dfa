"""Hosts of the earlier releases meet today's, and a run is upgraded in the middle."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import samebits
from tests import needs
from tests.cluster.real import CONFIG, kill, session

RELEASES = {"0.1.0": "b7f91ac", "0.2.0": "103bcc2"}


def release(version, tmp_path):
    """The start of a command line that runs it, built from this repository's history."""
    archive, site = tmp_path / "first.tar", tmp_path / "site"
    archive.write_bytes(needs.commit(RELEASES[version]))
    needs.package_index()
    install = [sys.executable, "-m", "pip", "install", "--no-deps", "--target", site, archive]
    subprocess.run(install, check=True)
    return ["env", f"PYTHONPATH={site}", sys.executable, "-m", "samebits"]


@pytest.mark.slow
@pytest.mark.parametrize("version", RELEASES)
def test_an_upgrade_loses_no_step_and_the_old_release_can_change_nothing_after_it(
    run, version, tmp_path
):
    old = release(version, tmp_path)

    def old_host():
        line = ["join", str(CONFIG), "--run", run.url, "--ranks=1", "--address=127.0.0.1"]
        return run.adopt([*old, *line])

    def refused_alone(start, *phrases):
        before = run.goes_on(2)
        output = start().ends_with(2)
        assert all(phrase in output for phrase in phrases) and "Traceback" not in output
        assert run.goes_on(2).generation == before.generation

    def files():
        return {path for name in ("log", "checkpoints") for path in Path(run.url, name).rglob("*")}

    old_host(), old_host()
    leader = run.goes_on(2).current.leader
    refused_alone(lambda: run.train(1, 1), "samebits protocol", "stop every host", leader)
    before, joiner = run.goes_on(2), run.join(1)
    run.wait(lambda: "An older release" in joiner.output, "the new host to wait")
    for _ in range(3):
        assert run.goes_on(2).generation == before.generation
    run.stop()
    run.join(1), run.join(2)
    refused_alone(old_host, "Upgrade samebits")
    run.stop()
    before = files()
    assert "Upgrade samebits" in old_host().ends_with(2)
    for words in ["--to=1"], ["--skip-damaged"]:
        assert "Upgrade samebits" in run.adopt([*old, "rewind", run.url, *words]).ends_with(2)
    assert files() == before
    assert run.redid_nothing() and not samebits.verify(run.url).problems


@pytest.mark.slow
@pytest.mark.parametrize("version", RELEASES)
def test_a_run_that_an_old_release_lost_between_saves_resumes_and_replays(run, version, tmp_path):
    line = ["train", str(CONFIG), "--run", run.url, "--hosts=2", "--ranks=4", "--tp=2"]
    old = run.adopt([*release(version, tmp_path), *line, "--set=checkpoint.every=1000000"])
    run.wait(lambda: run.state.step >= 5, "the first steps")
    old.terminate()  # for its only checkpoint, so that the kill is sure to lose steps
    old.ends_with(75)
    saved = run.state.saved
    old = run.adopt(old.args)
    run.wait(lambda: run.state.step > saved, "steps after the checkpoint")
    os.killpg(old.pid, signal.SIGKILL)
    while pids := session(old.pid):
        kill(*pids)
    old.ends_with(-signal.SIGKILL)
    lost = run.state.step
    assert 0 < run.state.saved == saved < lost

    run.train(3, 3, "--until", lost + 10).ends_with(0)
    assert run.state.current.checkpoint.step == saved
    run.check()
    replay = samebits.replay(run.url, ranks=2)
    assert replay.ok and replay.equal == lost + 10
    assert not samebits.verify(run.url).problems
