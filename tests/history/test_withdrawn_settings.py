"""A host with no config has an amended setting only while that amendment is in force."""

from functools import partial

import pytest

import samebits
from samebits.api import training
from tests import jobs


@pytest.mark.slow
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


@pytest.mark.slow
def test_join_counts_its_ranks_by_the_amended_layout(tmp_path, monkeypatch):
    def default_ranks(*layout):
        asked.append(layout)
        return 1

    run, asked = tmp_path / "run", []
    own = {**jobs.SMALLER, "layout.threads": 2}
    samebits.train_reference(jobs.TINY, run, until=1, overrides=own)
    samebits.amend(run, {"layout.threads": 1})
    monkeypatch.setattr(training, "default_ranks", default_ranks)
    samebits.join(None, run, address="127.0.0.1", until=2)
    assert asked == [(None, 1)]
