"""An amendment is judged by the log that it joins, and a withdrawn one leaves nothing behind."""

from functools import partial

import pytest
from msgspec import UNSET
from msgspec.structs import replace

import samebits
from samebits import Refused
from samebits.store.checkpoints.retention import retention_for
from samebits.store.log.entries import Amended
from samebits.store.log.parts import Illegal
from samebits.store.log.run_log import RunLog
from tests.history.test_amend import folder  # noqa: F401
from tests.history.test_amend_checks import leave_live


def before_the_next_amendment(monkeypatch, act):
    append = RunLog.append

    def late(log, entry):
        if isinstance(entry, Amended):
            monkeypatch.setattr(RunLog, "append", append)
            act()
        return append(log, entry)

    monkeypatch.setattr(RunLog, "append", late)


def test_a_slow_amendment_keeps_the_settings_that_another_has_set_meanwhile(monkeypatch):
    samebits.amend("run", {"checkpoint.keep_every": 0})
    mend = partial(samebits.amend, "run", {"checkpoint.keep_every": 2}, withdraw=True)
    before_the_next_amendment(monkeypatch, mend)
    samebits.amend("run", {"optimizer.lr": 9e-4})
    assert RunLog.open("run").state.settings == {"checkpoint.keep_every": 2}


def test_a_length_that_the_job_has_passed_meanwhile_is_refused(monkeypatch):
    before_the_next_amendment(monkeypatch, partial(samebits.train_reference, None, "run", until=6))
    with pytest.raises(Refused, match="the run ends at step 5"):
        samebits.amend("run", {"train.steps": 5})
    assert not RunLog.open("run").state.amendments


def test_a_live_job_may_not_pass_a_new_length():
    leave_live("run")
    samebits.amend("run", {"train.steps": 6})
    state = RunLog.open("run").state
    assert state.may_commit(5) and not state.may_commit(7)


@pytest.mark.parametrize("withdrawals", [1, 2])
def test_a_generation_that_follows_a_withdrawn_amendment_commits_nothing(withdrawals):
    samebits.amend("run", {"optimizer.lr": 0.9})
    leave_live("run")
    samebits.amend("run", withdraw=True)
    for count in range(withdrawals):
        entry = samebits.amend("run", {"optimizer.lr": 1e-4 * (count + 1)}, withdraw=True)
    log = RunLog.open("run")
    assert not log.state.may_commit(4)
    with pytest.raises(Illegal, match="withdrawn"):
        log.append(replace(entry, after=None))


@pytest.mark.slow
@pytest.mark.parametrize("train", [samebits.train_reference, partial(samebits.train, ranks=1)])
@pytest.mark.parametrize("hosts_give_it", [False, True])
def test_undoing_an_amendment_of_retention_brings_back_the_runs_own(train, hosts_give_it):
    train("job.toml", "run", until=4, overrides={"checkpoint.keep_every": 7, "checkpoint.keep": 5})
    samebits.amend("run", change := {"checkpoint.keep_every": 0, "checkpoint.keep": 2})
    train("job.toml", "run", until=5, overrides=change if hosts_give_it else {})
    assert RunLog.open("run").state.retention.keep_every == 0
    samebits.rewind("run", 4)
    samebits.amend("run", withdraw=True)
    train("job.toml", "run", until=5)
    retention = RunLog.open("run").state.retention
    assert (retention.keep, retention.keep_every) == (5, 7)


def test_a_rewind_does_not_bring_back_the_settings_of_an_earlier_fleet():
    samebits.amend("run", {"cluster.min_hosts": 2, "eval.every": 2})
    samebits.train_reference(None, "run", until=5)
    samebits.amend("run", {"cluster.min_hosts": 1, "eval.every": 3})
    samebits.amend("run", {"cluster.min_hosts": 3}, step=8)
    samebits.rewind("run", 3)
    assert RunLog.open("run").state.settings == {"cluster.min_hosts": 1, "eval.every": 2}


def test_superseding_withdraws_no_amendment_unasked(tmp_path):
    samebits.amend("run", {"optimizer.lr": 1e-4}, step=6)
    with pytest.raises(Refused, match="--withdraw --step 6"):
        samebits.fork("run", "job.toml", "fork", supersede=True)
    assert not (tmp_path / "fork").exists()
    samebits.amend("run", withdraw=True, step=6)
    samebits.fork("run", "job.toml", "fork", supersede=True)


@pytest.mark.slow
def test_a_withdrawal_undoes_a_retention_that_the_fifth_release_took_for_the_runs_own(monkeypatch):
    train = samebits.train_reference
    train("job.toml", "run", until=4, overrides={"checkpoint.keep_every": 7, "checkpoint.keep": 5})
    samebits.amend("run", {"checkpoint.keep_every": 0, "checkpoint.keep": 2})
    with monkeypatch.context() as patch:
        as_then = lambda *given: replace(retention_for(*given), unamended=UNSET)  # noqa: E731
        patch.setattr("samebits.api.reference_generation.retention_for", as_then)
        train("job.toml", "run", until=5)
    samebits.rewind("run", 4)
    samebits.amend("run", withdraw=True)
    train("job.toml", "run", until=5)
    retention = RunLog.open("run").state.retention
    assert (retention.keep, retention.keep_every) == (5, 7)
