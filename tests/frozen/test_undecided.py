"""A stored run whose job ended because a step had two results."""

import shutil
from functools import partial

import pytest
from msgspec.structs import replace

import samebits
from samebits.store.hashed import encode_hashed
from samebits.store.log import appending
from samebits.store.log.entries import Ended, Generation, Rewound, Steps
from samebits.store.log.parts import Host
from samebits.store.log.run_log import RunLog
from samebits.trust.authors import authors_of
from samebits.trust.spans import between
from samebits.trust.unproven import disputed_step, unproven_gaps
from tests.audit.runs import command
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


def as_then(monkeypatch, run, *entries):
    """Logs entries as release 0.4.0 did, with no word of the unproven steps."""
    with monkeypatch.context() as patch:
        patch.setattr("samebits.store.log.appending.with_rechecks", lambda entry, state: entry)
        for entry in entries:
            assert RunLog.open(run).append(entry)


@pytest.fixture(params=["rewind", "restart", "both"])
def dropped(tmp_path, monkeypatch, request):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    hosts, saved = (Host("a-0", 1, hostname="a"),), RunLog.open(run).state.latest
    rewind, restart = [Rewound(4)], [Generation(4, "a-0", hosts, saved), Ended(4, "stopped")]
    entries = {"rewind": rewind, "restart": restart, "both": rewind + restart}
    as_then(monkeypatch, run, *entries[request.param])
    return run


def test_an_earlier_releases_own_rewind_or_restart_keeps_its_dispute(dropped, monkeypatch):
    assert "samebits vouch" in samebits.verify(dropped).unproven[0]
    monkeypatch.setenv("NODE_NAME", "a")
    for _ in range(2):
        with pytest.raises(samebits.Diverged, match=r"another machine.*samebits vouch"):
            samebits.train_reference(STORED / "job.toml", dropped)
        assert samebits.status(dropped).unproven
    monkeypatch.setenv("NODE_NAME", "b")
    samebits.train_reference(STORED / "job.toml", dropped)
    assert samebits.verify(dropped).ok and steps_of(dropped) == (STORED / "steps.txt").read_text()


@pytest.mark.parametrize("is_logged", [False, True])
def test_a_user_may_vouch_for_those_steps(dropped, monkeypatch, is_logged):
    monkeypatch.setenv("NODE_NAME", "a")
    if is_logged:
        with pytest.raises(samebits.Diverged):
            samebits.train_reference(STORED / "job.toml", dropped)
    assert "Vouched for steps" in command("vouch", dropped, "--reason", "I replayed them.").stdout
    assert samebits.verify(dropped).ok
    samebits.train_reference(STORED / "job.toml", dropped)
    assert samebits.verify(dropped).ok and steps_of(dropped) == (STORED / "steps.txt").read_text()


def test_but_for_no_others(tmp_path):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    for _ in range(2):
        with pytest.raises(samebits.Refused, match="only a recheck"):
            samebits.vouch(run, "I trust them.")
        assert samebits.verify(run).unproven
        samebits.rewind(run, 4)


def test_a_rewind_past_all_of_the_suspects_steps_left_nothing_unproven(tmp_path, monkeypatch):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    as_then(monkeypatch, run, Rewound(4), Rewound(0))
    assert samebits.verify(run).ok


def test_a_dropped_self_test_is_evidence_too_and_reaches_a_fork(tmp_path, monkeypatch):
    config, hosts = STORED / "job.toml", (Host("a-0", 1, hostname="a"),)
    monkeypatch.setattr(appending, "encode_hashed", partial(encode_hashed, format=2))
    monkeypatch.setenv("NODE_NAME", "a")
    samebits.train_reference(config, run := tmp_path / "run", until=4)
    samebits.fork(run, config, fork := tmp_path / "fork")
    failed = Generation(2, "a-0", hosts, RunLog.open(run).state.latest)
    failed = replace(failed, versions={"samebits": "0.3.0"})
    ending = Ended(2, "failed", "Rank 0: The self-test got wrong bits in rows.", 4)
    as_then(monkeypatch, run, failed, ending, replace(failed, number=3), Ended(3, "stopped"))
    assert samebits.verify(run).unproven and samebits.verify(fork).unproven
    samebits.vouch(run, "It was another machine's.")
    assert samebits.verify(run).ok and samebits.verify(fork).ok
