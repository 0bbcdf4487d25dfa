"""An amendment that the job would ignore, or could not train on, is refused or held to its step."""

import os

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits.store.log.entries import Steps
from samebits.store.log.run_log import RunLog
from tests.history.test_amend import folder  # noqa: F401
from tests.history.test_amend_checks import leave_live, refused


def test_a_live_job_may_not_skip_a_step_that_was_taken_off_the_list():
    samebits.train_reference("job.toml", "skips", until=3, overrides={"train.skip": [6]})
    leave_live("skips")
    samebits.amend("skips", {"train.skip": []})
    state = RunLog.open("skips").state
    assert state.may_commit(5) and not state.may_commit(6)


def test_a_step_that_was_skipped_already_cannot_be_taken_off_the_list():
    samebits.train_reference("job.toml", "skips", until=3, overrides={"train.skip": [2]})
    refused("skips", {"train.skip": []}, "Step 2 can't be taken off.*Rewind the run to step 1")
    assert samebits.amend("skips", {"train.skip": [6]}).after == 3


def test_a_watchdog_that_no_start_could_meet_is_refused():
    refused("run", {"cluster.watchdog": 0.001}, "would end the job")
    assert samebits.amend("run", {"cluster.watchdog": 300}).settings == {"cluster.watchdog": 300}


@pytest.mark.parametrize(
    ("seconds", "eval_loss", "least"),
    [((40, 50, 55, 900), None, 100), ((1, 1, 70), 1.0, 140)],
    ids=["steps, one of which stalled", "a held-out pass"],
)
def test_so_is_one_that_the_runs_steps_could_not_meet(seconds, eval_loss, least):
    log, last = leave_live(), samebits.committed_steps("run")[-1]
    steps = [replace(last, step=4 + n, seconds=each) for n, each in enumerate(seconds)]
    steps[-1] = replace(steps[-1], eval_loss=eval_loss)
    assert log.append(Steps(log.state.generation, tuple(steps)))
    refused("run", {"cluster.watchdog": least - 1}, f"at least {least} s")
    samebits.amend("run", {"cluster.watchdog": least})


def masked_run():
    np.save("all", np.ones(400, bool))
    np.save("none", np.zeros(400, bool))
    masks = {"data.sources.a.mask": "all.npy", "data.sources.b.mask": "none.npy"}
    with pytest.MonkeyPatch.context() as patch:  # Release 0.5.0 took a source without targets.
        patch.setattr(samebits.Job, "require_targets", lambda *_, **__: None)
        samebits.train_reference("job.toml", "masked", until=3, overrides=masks)


def test_weights_that_leave_no_targets_are_refused():
    masked_run()
    refused("masked", {"data.sources.a.weight": 0}, "no targets")
    samebits.amend("masked", {"data.sources.b.weight": 0})


def test_weights_can_be_amended_where_the_files_are_not():
    masked_run()
    os.remove("a.npy")
    assert samebits.amend("masked", {"data.sources.a.weight": 2}).after == 3
