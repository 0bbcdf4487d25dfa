"""A redone step is scored as it first was, whatever has been amended after it."""

from functools import partial

import pytest

import samebits
from samebits.config import Evaluation
from tests import jobs

EACH_TRAINER = pytest.mark.parametrize(
    "train", [samebits.train_reference, partial(samebits.train, ranks=1)], ids=["one", "ranks"]
)


@pytest.mark.slow
@EACH_TRAINER
def test_amended_scoring_begins_at_the_amendment(train, tmp_path):
    job, scoring = jobs.small_job(data__held_out=32), {"eval.every": 1, "eval.batches": 1}
    first, second = [], []
    train(job, tmp_path, until=3, overrides=scoring, on_step=first.append)
    samebits.rewind(tmp_path, 2)  # No checkpoint is left, as after a kill.
    samebits.amend(tmp_path, {"eval.every": 4})
    train(job, tmp_path, until=4, overrides=scoring, on_step=second.append)
    assert [r.eval_loss for r in second[:2]] == [r.eval_loss for r in first[:2]]
    assert [r.step for r in second if r.eval_loss] == [1, 2, 4]


def losses(train, run, until, batches):
    """With None, the host's config leaves `eval.batches` at its default."""
    job, records = jobs.small_job(data__held_out=64), []
    scoring = {"eval.every": 1} | ({"eval.batches": batches} if batches else {})
    train(job, run, until=until, overrides=scoring, on_step=records.append)
    return [record.eval_loss for record in records]


@pytest.mark.slow
@EACH_TRAINER
@pytest.mark.parametrize(("old", "new"), [(1, 2), (1, None), (None, 1)])
def test_it_begins_there_though_the_host_has_the_new_value_too(train, tmp_path, old, new):
    before = losses(train, run := tmp_path / "run", 3, old)
    after = losses(samebits.train_reference, tmp_path / "new", 3, new)
    assert not set(before) & set(after)
    samebits.rewind(run, 2)
    samebits.amend(run, {"eval.batches": new or Evaluation().batches})
    assert losses(train, run, 3, new) == before[:2] + after[2:]
    samebits.rewind(run, 1)  # By now the last generation's hosts had the new value too.
    assert losses(train, run, 3, new) == before[:2] + after[2:]


@EACH_TRAINER
def test_a_hosts_other_value_holds_until_the_amendment(train, tmp_path):
    wanted = losses(samebits.train_reference, tmp_path / "other", 2, 3)
    losses(train, run := tmp_path / "run", 1, 1)
    samebits.amend(run, {"eval.batches": 2}, step=3)
    assert losses(train, run, 2, 3) == wanted[1:]


def test_so_does_its_own_value_to_which_a_later_amendment_goes_back(tmp_path):
    train = partial(losses, samebits.train_reference)
    train(run := tmp_path / "run", 1, 1)
    for step, batches in (5, 2), (6, 1):
        samebits.amend(run, {"eval.batches": batches}, step=step)
    train(run, 2, 3)
    assert train(run, 3, 1) == train(tmp_path / "other", 3, 1)[2:]
