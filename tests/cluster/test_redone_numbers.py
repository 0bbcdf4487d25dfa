"""A skipped step's digest is the same whatever was computed, but its loss and its norm are not."""

import pytest
from msgspec.structs import replace

import samebits
from samebits.store.log.entries import Generation, Steps
from samebits.store.log.parts import Host
from samebits.store.log.run_log import RunLog
from tests import jobs
from tests.cluster.test_reference_search import trainers


def killed_after_a_skipped_step(tmp_path, **first_try):
    job, run = jobs.small_job(train__skip=[2]), tmp_path / "run"
    samebits.train_reference(job, tmp_path / "all", until=2)
    record = samebits.committed_steps(tmp_path / "all")[1]
    samebits.train_reference(job, run, until=1)
    log = RunLog.open(run)
    assert log.append(Generation(2, "a", (Host("a", 1),), log.checkpoint(1)))
    assert log.append(Steps(2, (replace(record, **first_try),)))
    return job, run


@trainers
@pytest.mark.parametrize("field", ["loss", "grad_norm"])
def test_a_redo_with_another_one_is_not_passed_over(train, field, tmp_path):
    job, run = killed_after_a_skipped_step(tmp_path, **{field: 1.25})
    with pytest.raises(samebits.Diverged, match=f"Step 2 .* {field} .* the log has 1.25"):
        train(job, run, until=3)


@trainers
def test_one_that_was_not_finite_in_an_old_release_may_be_now(train, tmp_path):
    job, run = killed_after_a_skipped_step(tmp_path, loss=None, grad_norm=None, rows=(), worst=())
    assert train(job, run, until=3).step == 3
