"""A stored run whose job ended because a step had two results."""

import shutil

import pytest
from msgspec.structs import replace

import samebits
from samebits.store.log.entries import Ended, Generation, Host, Rewound, Steps
from samebits.store.log.run_log import RunLog
from samebits.trust.authors import authors_of
from samebits.trust.spans import between
from samebits.trust.unproven import disputed_step, unproven_gaps
from tests.frozen.later_runs import steps_of
from tests.frozen.undecided import STORED


def test_no_step_is_cleared_and_it_resumes(tmp_path):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    assert samebits.verify(run).unproven and not samebits.verify(run).problems
    assert samebits.status(run).unchecked == ((1, 9),)
    samebits.train_reference(STORED / "job.toml", run)
    assert steps_of(run) == (STORED / "steps.txt").read_text()
    assert samebits.verify(run).ok


def test_a_rewind_keeps_its_dispute(tmp_path):
    samebits.rewind(run := shutil.copytree(STORED / "run", tmp_path / "run"), 8)
    assert samebits.verify(run).unproven


def test_the_loss_of_its_ending_proves_nothing(tmp_path):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    max(run.glob("log/*/*.json")).write_bytes(b"x")
    samebits.recover(run)
    assert between(unproven_gaps(RunLog.open(run).state), 5, 5) and samebits.verify(run).unproven
    samebits.train_reference(STORED / "job.toml", run)
    assert steps_of(run) == (STORED / "steps.txt").read_text() and samebits.verify(run).ok


def test_an_older_ending_names_the_step_only_in_its_text_and_no_author():
    state = RunLog.open(STORED / "run").state
    ended = replace(state.ended, differed=0, cause="Step 9 was redone with digest 1, but not 2.")
    state = replace(state, ended=ended, position=4)
    assert disputed_step(state) == 9 and authors_of(state, 9) == {""} and state.checks.machines
    assert {*state.checks.machines} < {gap.machine for gap in between(unproven_gaps(state), 9, 9)}


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_a_suspect_of_0_2_0_cannot_prove_its_steps_under_a_node_name(
    tmp_path, monkeypatch, release
):
    log = RunLog.open(run := shutil.copytree(STORED / "run", tmp_path / "run"))
    hosts, versions = (Host("a-0", 1, hostname="a"),), {"samebits": release}
    log.append(Generation(4, "a-0", hosts, log.state.latest, versions=versions))
    log.append(Ended(4, "failed", "Step 9 was redone with digest 1, but not 2.", 4))

    def train_on(hostname, node):
        monkeypatch.setattr("socket.gethostname", lambda: hostname)
        monkeypatch.setenv("NODE_NAME", node)
        samebits.train_reference(STORED / "job.toml", run)

    if release == "0.2.0":  # Later ones read NODE_NAME, and pods take each other's hostnames.
        with pytest.raises(samebits.Refused, match="NODE_NAME=a,"):
            train_on("a", "node")
        with pytest.raises(samebits.Diverged, match="another machine"):
            train_on("a", "a")
    train_on("b" if release == "0.2.0" else "a", "other")
    train_on("a", "node")
    assert samebits.verify(run).ok


def test_a_failed_self_test_that_only_an_old_ending_names_is_evidence(tmp_path, monkeypatch):
    config = STORED / "job.toml"
    samebits.train_reference(config, run := tmp_path / "run", until=4)
    log, hosts = RunLog.open(run), (Host("a-0", 1, hostname="a"),)
    log.append(Generation(2, "a-0", hosts, log.state.latest, versions={"samebits": "0.3.0"}))
    log.append(Steps(2, tuple(samebits.committed_steps(STORED / "run")[4:6])))
    log.append(Ended(2, "failed", "Rank 0: The self-test got wrong bits in rows.", 4))
    monkeypatch.setenv("NODE_NAME", "a")
    for _ in range(2):  # The first start drops the ending.
        assert samebits.verify(run).unproven
        with pytest.raises(samebits.Diverged, match="another machine"):
            samebits.train_reference(config, run)
    monkeypatch.setenv("NODE_NAME", "b")
    samebits.train_reference(config, run)
    assert samebits.verify(run).ok


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="That rewind dropped the ending.")
def test_an_earlier_releases_own_rewind_keeps_its_dispute(tmp_path, monkeypatch):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    with monkeypatch.context() as patch:
        patch.setattr("samebits.store.log.appending.with_rechecks", lambda entry, state: entry)
        RunLog.open(run).append(Rewound(4))
    assert samebits.verify(run).unproven
