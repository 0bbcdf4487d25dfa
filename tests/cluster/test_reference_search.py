"""After a void, `reference` trains on only if the next step equals its voided try."""

import shutil
from functools import partial

import pytest
from msgspec.structs import replace

import samebits
from samebits.api import reference
from samebits.store import Generation, Host, RunLog, Saved, Steps
from samebits.store.faults import Passed
from tests import jobs
from tests.audit.test_voids import void

KEPT = 2
DELAYED = {"train__delay": 1, "train__gradients": "integer", "optimizer__kind": "muon"}
cases = pytest.mark.parametrize(
    ("is_amended", "skip"), [(False, ()), (True, ()), (False, [KEPT + 1]), (True, [KEPT + 1])]
)


def voided_back_to_a_checkpoint(tmp_path, is_amended, skip=(), **first_try):
    """The barred host computed all four steps, and only the last two are voided."""
    job, run = jobs.small_job(train__skip=list(skip)), tmp_path / "run"
    samebits.train_reference(job, tmp_path / "all")
    steps = samebits.committed_steps(tmp_path / "all")
    samebits.train_reference(job, run, until=KEPT, overrides={"checkpoint.every": 1})
    log = RunLog.open(run)
    hosts = (Host("bad-1", 1, hostname="bad"),)
    assert log.append(Generation(2, "bad-1", hosts, log.checkpoint(KEPT - 1)))
    tried = (r if r.skipped else replace(r, **first_try) for r in steps[KEPT : KEPT + 2])
    assert log.append(Steps(2, (steps[KEPT - 1], *tried), Passed(10, KEPT)))
    void(log, KEPT + 2, "bad")
    assert log.state.step == log.state.saved == KEPT
    if is_amended:
        samebits.amend(run, {"optimizer.lr": 0.0123})
    return job, run


@cases
def test_it_ends_with_code_4_if_the_step_differs(is_amended, skip, tmp_path):
    job, run = voided_back_to_a_checkpoint(tmp_path, is_amended, skip, digest="0" * 64)
    for _ in range(2):
        with pytest.raises(samebits.Diverged, match=f"The steps up to {KEPT} may be wrong"):
            samebits.train_reference(job, run)
    state = RunLog.open(run).state
    assert (state.step, state.ending.exit_code) == (KEPT, samebits.Diverged.exit_code)
    assert state.checks.unchecked(0, KEPT) == ((1, KEPT),)
    samebits.rewind(run, KEPT - 1)  # as it advises
    assert samebits.train_reference(job, run).reason == "finished"


@cases
def test_it_goes_on_if_the_step_agrees(is_amended, skip, tmp_path):
    job, run = voided_back_to_a_checkpoint(tmp_path, is_amended, skip)
    assert samebits.train_reference(job, run).reason == "finished"
    assert samebits.replay(run, plain=True).ok


def test_it_goes_on_if_the_data_from_before_an_amendment_is_gone(tmp_path, monkeypatch):
    def change_for(job, log, amendments):
        if not amendments:
            raise samebits.Refused("Can't read old.npy.")
        return real(job, log, amendments)

    job, run = voided_back_to_a_checkpoint(tmp_path, True, digest="0" * 64)
    real, events = reference.change_for, []
    monkeypatch.setattr(reference, "change_for", change_for)
    assert samebits.train_reference(job, run, on_event=events.append).reason == "finished"
    assert "could not be compared" in str(events)


def voided_back_before_an_amendment(tmp_path, skipped, spec, **first_try):
    """So many steps after the checkpoint were skipped, and the next had another spec."""
    after = KEPT + skipped
    job = jobs.small_job(train__skip=list(range(KEPT + 1, after + 1)), **spec)
    run, whole = tmp_path / "run", tmp_path / "whole"
    samebits.train_reference(job, run, until=KEPT, overrides={"checkpoint.every": 1})
    samebits.amend(run, {"optimizer.lr": 0.0123}, step=after + 1)
    shutil.copytree(run, whole)
    samebits.train_reference(job, whole, until=after + 1)
    steps = samebits.committed_steps(whole)
    log, hosts = RunLog.open(run), (Host("bad-1", 1, hostname="bad"),)
    boundary = RunLog.open(whole).checkpoint(after)
    assert log.append(Generation(2, "bad-1", hosts, log.checkpoint(KEPT - 1)))
    assert log.append(Steps(2, tuple(steps[KEPT - 1 : after]), Passed(10, KEPT)))
    assert log.append(Saved(boundary))
    assert log.append(Generation(3, "bad-1", hosts, boundary))
    assert log.append(Steps(3, (replace(steps[after], **first_try),)))
    void(log, after + 1, "bad")
    assert log.state.step == log.state.saved == KEPT
    return job, run


trainers = pytest.mark.parametrize(
    "train", [samebits.train_reference, partial(samebits.train, ranks=2)], ids=["one", "ranks"]
)


@trainers
def test_a_step_past_an_amendment_among_skipped_steps_is_compared(train, tmp_path):
    job, run = voided_back_before_an_amendment(tmp_path, 2, {}, digest="0" * 64)
    with pytest.raises(samebits.Diverged, match=f"The steps up to {KEPT} may be wrong"):
        train(job, run)


@trainers
@pytest.mark.parametrize(
    ("skipped", "spec"), [(2, {}), (2, {"train__gradients": "integer"}), (1, DELAYED), (3, DELAYED)]
)
def test_passing_over_skipped_steps_gives_the_same_bits(train, skipped, spec, tmp_path):
    job, run = voided_back_before_an_amendment(tmp_path, skipped, spec)
    assert train(job, run).reason == "finished"
    assert samebits.replay(run).ok
