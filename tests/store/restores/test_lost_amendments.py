"""Skipping the entry of a live job's amendment, which only entries of steps have followed."""

import pytest

import samebits
from samebits.store.log.entries import Generation, Steps
from samebits.store.log.parts import Host
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from tests.jobs import small_job


def lose_an_amendment(tmp_path, later_steps):
    job, run, steps = small_job(), tmp_path / "run", []
    samebits.train_reference(job, tmp_path / "plain", until=4, on_step=steps.append)
    samebits.train_reference(job, run, until=1)
    log = RunLog.open(run)
    log.append(Generation(2, "a", (Host("a", 1),), log.state.latest))
    slot = log.state.entries
    samebits.amend(run, {"optimizer.lr": 0.01}, step=9)
    assert log.pass_harmless(log.head)
    for record in steps[1 : 1 + later_steps]:
        assert log.append(Steps(2, (record,)))
    (run / entry_name(slot)).write_bytes(b"rotten")
    return run


def test_the_entries_after_it_still_have_it(tmp_path):
    run = lose_an_amendment(tmp_path, later_steps=2)
    assert samebits.skip_damaged(run)
    assert [each.after for each in RunLog.open(run).state.amendments] == [8]
    samebits.train_reference(small_job(), run)
    samebits.amend(tmp_path / "plain", {"optimizer.lr": 0.01}, step=9)
    samebits.train_reference(small_job(), tmp_path / "plain")
    ours, plain = (RunLog.open(each).state.latest for each in (run, tmp_path / "plain"))
    assert ours.digest == plain.digest and samebits.verify(run).ok


def test_with_none_its_loss_is_told(tmp_path):
    run = lose_an_amendment(tmp_path, later_steps=0)
    with pytest.warns(UserWarning, match="may have been an amendment"):
        samebits.skip_damaged(run)
