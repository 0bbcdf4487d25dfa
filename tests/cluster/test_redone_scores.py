"""A redone step is scored as it first was, whatever has been amended after it."""

from functools import partial

import pytest

import samebits
from tests import jobs


@pytest.mark.parametrize(
    "train", [samebits.train_reference, partial(samebits.train, ranks=1)], ids=["one", "ranks"]
)
def test_amended_scoring_begins_at_the_amendment(train, tmp_path):
    job, scoring = jobs.small_job(data__held_out=32), {"eval.every": 1, "eval.batches": 1}
    first, second = [], []
    train(job, tmp_path, until=3, overrides=scoring, on_step=first.append)
    samebits.rewind(tmp_path, 2)  # No checkpoint is left, as after a kill.
    samebits.amend(tmp_path, {"eval.every": 4})
    train(job, tmp_path, until=4, overrides=scoring, on_step=second.append)
    assert [r.eval_loss for r in second[:2]] == [r.eval_loss for r in first[:2]]
    assert [r.step for r in second if r.eval_loss] == [1, 2, 4]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The host's own value is taken.")
def test_amended_scoring_begins_there_though_the_host_has_the_new_value_too(tmp_path):
    job, first, second = jobs.small_job(data__held_out=32), [], []
    train = partial(samebits.train, job, tmp_path, ranks=1, until=3)
    train(overrides={"eval.every": 1, "eval.batches": 1}, on_step=first.append)
    samebits.rewind(tmp_path, 2)
    samebits.amend(tmp_path, {"eval.batches": 2})
    train(overrides={"eval.every": 1, "eval.batches": 2}, on_step=second.append)
    assert [r.eval_loss for r in second[:2]] == [r.eval_loss for r in first[:2]]
