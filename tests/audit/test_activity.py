"""`status` says that a job trains only while its leader says so, whatever the clocks say."""

import time

import pytest
from msgspec.structs import replace

import samebits
from samebits.audit import activity
from samebits.store.log.entries import Generation, Steps
from samebits.store.log.parts import Host
from samebits.store.log.run_log import RunLog
from tests.audit.runs import lead


def under_way(run, monkeypatch, ahead=0.0):
    """The log, after a step by a leader whose clock is so many seconds ahead."""
    log, at = RunLog.open(run), time.time() + ahead
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: at)
        log.append(Generation(2, "ada", (Host("ada", 1),), log.checkpoint(12), {}, ""))
        log.append(Steps(2, (replace(log.steps()[-1], step=13),)))
    return log


@pytest.mark.parametrize("ahead", [0, 3600])
def test_a_fresh_entry_alone_is_no_sign_of_life(run, monkeypatch, ahead):
    under_way(run, monkeypatch, ahead)
    found = samebits.status(run)
    assert (found.condition, found.healthy) == ("down", False)


def test_the_next_leader_is_believed_after_one_whose_clock_was_fast(run, monkeypatch):
    lead(under_way(run, monkeypatch, 3600), "waiting")
    assert samebits.status(run).condition == "waiting"


def test_a_step_after_the_lease_counts_although_its_clock_is_slow(run, monkeypatch):
    lead(RunLog.open(run), "waiting")
    under_way(run, monkeypatch, -3600)
    assert samebits.status(run).condition == "training"


@pytest.mark.parametrize("is_alive", [False, True])
def test_a_lease_from_the_future_counts_only_if_it_is_renewed(run, monkeypatch, is_alive):
    def renew(_=None):
        lead(log, "training", ahead=3600, seconds=15.0)

    log = under_way(run, monkeypatch, 3600)
    renew()
    monkeypatch.setattr(activity.time, "sleep", renew if is_alive else lambda _: None)
    assert samebits.status(run).condition == ("training" if is_alive else "down")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A fresh lease is taken on trust.")
def test_a_dead_job_stays_down_when_our_clock_reaches_its_last_lease(run, monkeypatch):
    lead(under_way(run, monkeypatch, 3600), "training", ahead=3600, seconds=15.0)
    later = time.time() + 3601
    monkeypatch.setattr(time, "time", lambda: later)
    assert samebits.status(run).condition == "down"
