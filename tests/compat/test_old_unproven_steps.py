"""Evidence against a machine casts doubt on its unchecked steps, however old they are."""

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits import nn
from samebits.api import reference_generation
from samebits.cluster.protocol.messages import Finding
from samebits.cluster.protocol.search import next_recheck
from samebits.cluster.protocol.self_tests import entry_for
from samebits.cluster.protocol.wrong_hosts import void_for_finding
from samebits.reference.trainer import Reference
from samebits.store.log.run_log import RunLog
from samebits.trust import authors, self_tests
from samebits.trust.faults import STEPS_REMEMBERED, Suspect
from samebits.trust.unproven import unproven_steps

SETTINGS = {"cluster.spot_checks": 0}


class Line(nn.Module):
    def __init__(self):
        self.layer = nn.Linear(4, 1)

    def forward(self, batch):
        return nn.mse_loss(self.layer(batch["x"]), batch["y"])


@pytest.fixture
def train_on(tmp_path, monkeypatch):
    x, real = np.arange(64).reshape(16, 4) / 64, Reference._update
    job = samebits.Job(Line(), {"x": x, "y": x[:, :1]}, samebits.Train(STEPS_REMEMBERED + 10, 4))

    def train(machine, until=None, wrongly=False):
        with monkeypatch.context() as patch:
            patch.setenv("NODE_NAME", machine)
            if wrongly:
                patch.setattr(Reference, "_update", lambda *x: real(*x[:-1], x[-1] * np.float32(2)))
            samebits.train_reference(job, tmp_path / "run", until=until, overrides=SETTINGS)
        return tmp_path / "run"

    return train


def unproven_after_a_failed_self_test(run, machine):
    log = RunLog.open(run)
    if entry := entry_for(Suspect(machine, machine, False), log.state.generation, "", log.state):
        assert log.append(entry)
    return unproven_steps(log.state)


def test_old_wrong_steps_do_not_pass(train_on, tmp_path):
    train_on("first", 2)
    train_on("bad", 4, wrongly=True)
    run = train_on("good")
    unproven = unproven_after_a_failed_self_test(run, "bad")
    with pytest.raises(samebits.Refused, match="unproven"):
        samebits.export(run, tmp_path / "export")
    assert unproven == {3, 4}
    with pytest.raises(samebits.Diverged, match="Step 3 was redone"):
        train_on("good")
    assert not samebits.verify(run).ok


@pytest.mark.slow
def test_old_sound_steps_pass_after_a_recheck(train_on):
    train_on("bad", 4)
    run = train_on("good")
    assert not unproven_after_a_failed_self_test(run, "newcomer")
    assert unproven_after_a_failed_self_test(run, "bad") == {1, 2, 3, 4}
    assert not samebits.verify(run).ok
    assert samebits.verify(train_on("good")).ok


def test_a_machine_that_the_log_no_longer_names_still_answers_for_its_steps(train_on, monkeypatch):
    monkeypatch.setattr(authors, "MOST_STAYS", 1)
    train_on("first", 2)
    train_on("bad", 4, wrongly=True)
    train_on("good", STEPS_REMEMBERED + 8)
    run = train_on("good")
    assert [stay.machine for stay in RunLog.open(run).state.current.authors] == ["good"]
    assert not unproven_after_a_failed_self_test(run, "newcomer")
    assert unproven_after_a_failed_self_test(run, "bad") == {1, 2, 3, 4}
    with pytest.raises(samebits.Diverged, match="Step 3 was redone"):
        train_on("good")


def test_evidence_against_no_machine_casts_doubt_on_unnamed_ones_too(train_on, monkeypatch):
    monkeypatch.setattr(authors, "MOST_STAYS", 1)
    for module in authors, self_tests:
        monkeypatch.setattr(module, "STEPS_REMEMBERED", 2)
    for machine, until in ("first", 2), ("second", 4), ("third", 8), ("third", 10):
        log = RunLog.open(train_on(machine, until))
    assert log.state.current.old_authors.last == 4
    finding = Finding(log.state.generation, 10, (), "Step 10 has had two results.")
    assert log.append(void_for_finding(finding, log.state))
    assert unproven_steps(log.state) == set(range(1, 10))


def test_old_steps_that_release_0_4_0_logged_may_be_any_machines(train_on, monkeypatch):
    monkeypatch.setattr(reference_generation, "with_authors", lambda entry, state: entry)
    train_on("bad", 4)
    assert unproven_after_a_failed_self_test(train_on("good"), "bad") == {1, 2, 3, 4}


def test_a_recheck_goes_back_before_its_own_save_for_steps_that_are_still_unproven(train_on):
    for machine, until in ("bad", 4), ("good", 5), ("bad", 6):
        run = train_on(machine, until)
    assert unproven_after_a_failed_self_test(run, "bad") == {1, 2, 3, 4, 6}
    log = RunLog.open(run)
    for saved in None, log.checkpoint(5):
        recheck = next_recheck(replace(log.state, checkpoints=(), rechecked=saved), ())
        assert (recheck.start, recheck.last) == (0, 6)
