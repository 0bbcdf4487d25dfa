"""After a void, one machine trains on only if the suspect's steps that are left come out alike."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits.api import reference_generation
from samebits.reference.trainer import Reference
from samebits.store.log.entries import Generation, Rewound, Steps
from samebits.store.log.parts import Host
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Fault, Passed, Suspect
from tests import jobs

DELAYED = {"train__delay": 1, "train__gradients": "integer", "optimizer__kind": "muon"}
trainers = pytest.mark.parametrize(
    "train", [samebits.train_reference, partial(samebits.train, ranks=2)], ids=["one", "ranks"]
)
cases = pytest.mark.parametrize(("is_amended", "skipped"), [(0, 0), (1, 0), (0, 2), (1, 2)])


def voided_back_to_a_checkpoint(run, is_wrong, is_amended, skipped, is_cleared=False, **spec):
    """The barred machine computed two steps, and then skipped some. No step is left to redo."""
    kept, real = 2 + skipped, Reference._update
    job = jobs.small_job(train__skip=list(range(3, kept + 1)), **spec)
    saving = {"checkpoint.keep_every" if is_cleared else "checkpoint.every": 1}

    def update(self, info, decision, gradient):
        real(self, info, decision, gradient * np.float32(1.5 if self.steps == 1 else 1))

    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("NODE_NAME", "bad")
        if is_wrong:
            patch.setattr(Reference, "_update", update)
        samebits.train_reference(job, run, until=kept, overrides=saving)
    if is_cleared:  # by spot checks that missed the fault
        log, host = RunLog.open(run), Host("bad-1", 1, hostname="bad")
        assert log.append(Generation(2, host.name, (host,), log.checkpoint(1)))
        redone = log.steps()[1:]
        voided = replace(redone[0], step=kept + 1)
        assert log.append(Steps(2, (*redone, voided), Passed(10, kept)))
        assert log.state.checks.is_checked(kept)
    hosts = (Suspect("bad-1", "bad", confirmed=True),)
    state = RunLog.open(run).state
    number = state.generation
    fault = Fault(number, kept + 1, hosts, "It was wrong.", kept, state.step, (), number)
    assert RunLog.open(run).append(Rewound(kept, fault=fault, settles=True))
    if is_amended:
        samebits.amend(run, {"optimizer.lr": 0.0123})
    return job, kept


@pytest.mark.slow
@trainers
@cases
def test_it_ends_with_code_4_if_a_step_differs(train, is_amended, skipped, tmp_path):
    job, kept = voided_back_to_a_checkpoint(tmp_path, True, is_amended, skipped)
    for _ in range(2):
        with pytest.raises(samebits.Diverged, match=r"Step 2 was redone.*from 1 on may be wrong"):
            train(job, tmp_path)
    state = RunLog.open(tmp_path).state
    assert (state.step, state.ending.exit_code) == (kept, samebits.Diverged.exit_code)
    assert state.checks.unchecked(0, kept) == ((1, kept),)
    with pytest.raises(samebits.Refused, match="unproven"):
        samebits.load(tmp_path)
    samebits.rewind(tmp_path, 1)  # as it advises
    assert train(job, tmp_path).reason == "finished" and samebits.replay(tmp_path, plain=True).ok


@trainers
@pytest.mark.parametrize("skipped", [0, 2])
def test_even_if_spot_checks_have_cleared_that_step(train, skipped, tmp_path):
    job, kept = voided_back_to_a_checkpoint(tmp_path, True, False, skipped, is_cleared=True)
    with pytest.raises(samebits.Diverged, match="Step 2 was redone"):
        train(job, tmp_path)
    assert RunLog.open(tmp_path).state.checks.unchecked(0, kept) == ((1, kept),)


@pytest.mark.slow
@trainers
@cases
def test_it_goes_on_if_they_agree(train, is_amended, skipped, tmp_path):
    job, _ = voided_back_to_a_checkpoint(tmp_path, False, is_amended, skipped)
    assert samebits.verify(tmp_path).unproven
    assert train(job, tmp_path).reason == "finished" and samebits.replay(tmp_path, plain=True).ok


@pytest.mark.slow
@trainers
@pytest.mark.parametrize("spec", [{"train__gradients": "integer"}, DELAYED])
def test_a_recheck_gives_the_same_bits_with_any_gradients(train, spec, tmp_path):
    job, _ = voided_back_to_a_checkpoint(tmp_path, False, True, 3, **spec)
    assert train(job, tmp_path).reason == "finished" and samebits.replay(tmp_path).ok


def test_it_goes_on_unproven_if_the_data_from_before_an_amendment_is_gone(tmp_path, monkeypatch):
    def change_for(job, log, amendments):
        if not amendments:
            raise samebits.Refused("Can't read old.npy.")
        return real(job, log, amendments)

    job, _ = voided_back_to_a_checkpoint(tmp_path, True, True, 0)
    real, events = reference_generation.change_for, []
    monkeypatch.setattr(reference_generation, "change_for", change_for)
    assert samebits.train_reference(job, tmp_path, on_event=events.append).reason == "finished"
    assert "It was not possible to recheck steps 1 to 2" in str(events)
    assert "nothing has checked step 1" in samebits.verify(tmp_path).unproven[0]
    with pytest.raises(samebits.Refused, match="unproven"):
        samebits.load(tmp_path)
