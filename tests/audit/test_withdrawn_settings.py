"""A host with no config has an amended setting only while that amendment is in force."""

from functools import partial

import pytest

import samebits
from tests import jobs


@pytest.mark.parametrize("train", [samebits.train_reference, partial(samebits.train, ranks=1)])
@pytest.mark.parametrize("withdraw", [False, True])
def test_after_a_rewind_to_before_it(train, withdraw, tmp_path):
    run, own = tmp_path / "run", {**jobs.SMALLER, "eval.norms_every": 4}
    train(jobs.TINY, run, until=4, overrides=own)
    samebits.amend(run, {"eval.norms_every": 1})
    train(None, run, until=6)
    samebits.rewind(run, 0)
    if withdraw:
        samebits.amend(run, withdraw=True)
    train(None, run, until=6)
    steps = samebits.committed_steps(run)
    measured = [each.step for each in steps if any("grad_norm/" in key for key in each.metrics)]
    assert measured == ([4] if withdraw else [4, 5, 6])
