"""A finding that an outage kept out of the log counts for its run, and for no other."""

import shutil

import pytest

import samebits
from samebits.store.evidence.findings import FindingFile
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Finding, Suspect
from tests.trust.test_lasting_verdicts import fork_of, is_refused, train


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("socket.gethostname", lambda: "a-0")
        train(tmp_path / "run", "a", 8)
    return tmp_path / "run"


def keep_a_finding(run):
    for _ in range(2):
        file = FindingFile(str(run), RunLog.open(run).state.start.spec)
        file.update(Finding(1, 8, (Suspect("a-0", "a", True),), "It erred."))


def test_readers_on_that_machine_refuse_the_run_and_its_forks(run, tmp_path):
    fork = fork_of(run, tmp_path)
    keep_a_finding(run)
    assert is_refused(run) and is_refused(fork)
    train(run, "b", 8)
    assert not is_refused(run) and not is_refused(fork)
    assert len(RunLog.open(run).state.checks.faults) == 1


def test_hosts_that_start_together_log_it_once(run, monkeypatch):
    def lose_the_race(log, entry, real=RunLog.append):
        monkeypatch.setattr(RunLog, "append", real)
        train(run, "c", 8)
        return real(log, entry)

    keep_a_finding(run)
    monkeypatch.setattr(RunLog, "append", lose_the_race)
    train(run, "b", 8)
    assert len(RunLog.open(run).state.checks.faults) == 1


def test_it_counts_for_a_copy_and_then_still_for_the_original(run, tmp_path):
    keep_a_finding(run)
    for each in shutil.copytree(run, tmp_path / "copy"), run:
        with pytest.raises(samebits.Diverged, match="It erred"):
            train(each, "a")


def test_it_bars_no_machine_from_a_later_run_in_that_place(run):
    keep_a_finding(run)
    shutil.rmtree(run)
    for until in 4, 8:
        train(run, "a", until)
    assert not is_refused(run)
